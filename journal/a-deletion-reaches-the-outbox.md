# A deletion reaches the page's outbox

**Found by** a tester, a model (`page_shows_own_deleted_message`).

**How it showed.** A message was deleted as soon as it was sent. A second later its sender's page put it among the stored ones.

**Cause.** The outbox adds a message itself if updates have not brought it by then. One that is deleted before the next poll comes only as a deletion.

**Fix.** The outbox hears of deletions too, before the answer or after it.

**Tests.** The script, which failed before.
