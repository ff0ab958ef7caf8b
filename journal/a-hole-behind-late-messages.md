# The chat page hid unread history behind late messages

**Found by** a tester of the clients, with a short partition.

**How it showed.** Sixty retried messages were shown directly above the latest page, and the 100 that lay between were neither shown nor marked.

**Cause.** A streamed message is put where it sorts, even before all pages read. Earlier pages were loaded only near the top of the list, which the late ones had pushed away.

**Fix.** A row marks where the pages end, and earlier ones load as the reader nears that row.

**Test.** "late messages hide no history…" in `web/test/chat.test.ts`.

**Cost.** None.
