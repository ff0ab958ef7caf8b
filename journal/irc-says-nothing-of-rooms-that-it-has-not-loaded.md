# IRC says nothing of rooms that it has not loaded

**Found by** the testers of clients (N85) and of disks (N127), both models.

| script | cause | fix |
|---|---|---|
| `irc_denies_rooms_while_they_load` | Until the engine had loaded, nobody had an account, so commands ran on no rooms. They did so too once the first read had been refused. | Until then anybody may have one. Commands wait, or are refused with the cause. A user whose account is damaged counts as having one. |
| `irc_targets_lacks_rooms_at_login` | `TARGETS` did not wait for the rooms. Nor did `LIST` and a bare `INVITE`. | They wait. If the rooms are held up, `TARGETS` comes with `WARN … INCOMPLETE`. |
| `irc_login_on_full_disk_misses_lines` | The first cursor is from when the rooms are first served, and not from the login. | After such a login, each room with later or unread messages gets the notice that gives the command for its history. Every hold-up now ends with a notice. |

**Tests.** `rooms_that_cannot_be_loaded_are_not_denied_and_what_came_meanwhile_is_told_of` and `lists_that_are_asked_for_with_the_login_have_the_rooms`.

**Cost.** While rooms cannot be loaded, users with no account hear so too.
