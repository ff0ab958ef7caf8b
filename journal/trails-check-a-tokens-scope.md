# Every use of a trail checks the token's scope

**Found by** the tester `guards`, a model (N14, `room_token_moves_topic_mark`).

**How it showed.** Over IRC, a token for some rooms read and moved its user's read marks of topics.

**Cause.** Requests checked the scope, and the eight calls that use trails went around them.

**Fix.** Those calls reach the trails through one accessor, which makes the same check as a request. `MARKREAD` answers `FORBIDDEN`.

**Test.** `a_token_for_some_rooms_neither_reads_nor_moves_a_topics_read_mark`.
