# A backup left out the TLS key

**Found by** a model tester (N23, and N126 beside it).

**Cause.** `backup` copied the files beside the config and four named ones. The list lacked `api.tls`, `irc.tls` and `directory`.

**Fix.** It copies every file that a start reads by a path in the config. One below the config's folder keeps its place, so the documented restore needs no further step.
Two more faults were in the same lines. A symbolic link was saved under its target's name, which the config does not know. A file in a folder that could not be searched was skipped in silence, and now fails the backup.

A certificate or key that begins with a byte order mark is now read, like the node's other files.

**Tests.** `backup_leaves_out_tls_key`, `certificate_with_a_bom_stops_start`. **Cost.** None.
