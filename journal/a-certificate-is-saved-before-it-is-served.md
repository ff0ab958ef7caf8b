# A first certificate is saved before it is served

**Found by** CI: `an_ordered_certificate_serves_the_api_and_irc_and_outlasts_a_restart` failed once. The restarted node had no certificate, and its authority was down.

**Cause.** The library deploys a new certificate, and then writes, syncs and renames its file. On a busy disk, the test connected twice and killed the node during that sync.

**Fix.** Until a certificate has been read from the cache or written to it, only the authority's challenges are answered. If the write fails, it is served all the same, and the log says so.

**Test.** `a_first_certificate_is_served_only_once_it_is_saved` makes each sync take 200 ms.

**Cost.** The first handshake waits for one sync. A renewed certificate is still served at once, since a crash then leaves the last one.

**Wrong guess:** that another run had taken Pebble's port. The log was full of refused connections, but the test stops Pebble on purpose. And that a pipe in the file's place would hold the write up: the rename replaces it.
