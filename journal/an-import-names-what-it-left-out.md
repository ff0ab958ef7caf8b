# An import fails unless it has read the whole folder (N124)

**Found by** a model that tested disks.

**How it showed.** After read errors, a copy cut short or a zeroed sector, `import` said that the network holds all messages, and exited with 0. Its operator would then discard the only copy.

**Cause.** `list_records` dropped the holes that its scan found, and never read the manifest.

**Fix.** It returns each gap: unreadable pages, damage, a segment that is shorter than its manifest or index says, a missing segment or manifest. The import brings in all that it can, names the gaps, and fails.
A torn tail is no gap, and nor is damage that the store had counted itself. A network's label that cannot be read no longer passes for none.

**Tests.** `a_stopped_log_gives_all_that_it_can_and_names_the_rest`, and the end of `an_import_brings_in_what_only_a_stopped_stores_folder_holds`.

**Cost.** None.
