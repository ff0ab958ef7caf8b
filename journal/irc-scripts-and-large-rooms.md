# A client that hangs up is obeyed, and lists go through every page

## Scripts

`cat lines > /dev/tcp/HOST/PORT` lost 39 of 45 lines (`irc_script_loses_its_lines`). The welcome meets a closed socket, the next write fails, and that ended the connection with the commands still in its buffer.

| option | verdict |
|---|---|
| Write nothing until the input is drained | Not built. A client that waits for an answer in mid-buffer is fine, but live lines would pile up behind a slow command. |
| After a failed write, obey only what is in the buffer | Not built. The buffer starts at 512 bytes, so most of a script is still in the kernel. |
| After a failed write, drop all output and read to the end | Chosen: 0 of 45 lost. A failed read now counts as the end of the input too, so publishes under way are awaited. |

A write that times out stops the reading as well, or a client that never reads could write for ever. What the script's own kernel had not sent when our reset reached it is lost, and no server can help that.

## Large rooms

`WHOIS` knew only rooms of up to 250, `LIST` gave the count of the last listing, and the names at a login were one page of 1,000, in the order of ids. So a moderator with a high id was missing.

One function now goes through all pages for every list, and `WHOIS` and `LIST` call it for the rooms that are not followed. A `count` and a filter in the `members` call would be cheaper, but would add to the API for two rare commands.
The call skipped to its cursor one by one, which made a whole listing quadratic. It now seeks. A list keeps 10,000 members and every moderator, and says how many it left out. `irc_denies_member_of_large_room` has 1,100 members.

## Smaller faults

- **A refused `JOIN`.** WeeChat asks once. Holding the answer back would block all later commands, which wait for a `JOIN`. So it is refused as before, and the node tries again apart from the channels that are joined.
- **Read marks.** One signal for all connections would wake every client at every mark. Each user has a signal, which carries nothing, so none can be lost or reach a namesake: a connection compares its own channels' marks with what it has told.
- **Mentions** that are unread at a login get a notice, as private messages do.
- **Colour codes** are no longer cut where a long text is split.
