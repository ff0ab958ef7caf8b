# An import fails unless it has read the whole folder (N124)

**Found by** a model that tested disks.

**How it showed.** After read errors, a copy cut short or a zeroed sector, `import` said that the network holds all messages, and exited with 0. Its operator would then discard the only copy.

**Cause.** `list_records` dropped the holes that its scan found, and never read the manifest.

**Fix.** It returns each gap: unreadable pages, damage, a segment that is shorter than its manifest or index says, a missing segment or manifest. The import brings in all that it can, names the gaps, and fails.
Damage that the store had counted itself is no gap. A network's label that cannot be read no longer passes for none.

**Wrong guess: that the manifest shows every short copy.** It trailed the appends by a second, even at a clean stop, and `--short` still passed. A stop now writes it.
In the folder of a crashed store or an earlier release, a cut within that second looks like a torn tail. The import then warns and succeeds, and says nothing if the cut fell between two records.

**Tests.** `a_stopped_log_gives_all_that_it_can_and_names_the_rest`, and the end of `an_import_brings_in_what_only_a_stopped_stores_folder_holds`.

**Cost.** None.
