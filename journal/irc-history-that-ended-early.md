# IRC history that ended early

**Found by** the outside check of 4ed7657 (the first), and by reading the code (the second).

The tests are in `crates/gateway/tests/api/irc.rs`.

| how it showed | cause | fix |
|---|---|---|
| After a spammer's node was blocked, `CHATHISTORY` failed. | Pages came back empty, at the size asked for, and sixteen were allowed. | The scan sees whole pages and leaves blocked messages out itself. It reads on 500 at a time, outside the user's rate, up to two million. |
| An answer by time ended inside a millisecond, so the next request skipped messages. | A page read forwards may begin with a late message, which was taken for the next millisecond. `TARGETS` cut at its limit. | Only a message past the last one found ends the answer. `TARGETS` gives all of its last millisecond. |
| With too few keepers, IRC had no history at all. | It never asked for a partial page. | It does after `unavailable`, and warns before the list. That can take two deadlines. `AFTER` still failed on real nodes at first, since finding late messages needs a quorum, so it now goes without them. |

IRC does not take a live copy for an acknowledgement: the echo waits for three copies, and a connection's own messages are kept out of its stream. It never retries, so it cannot double a message.
