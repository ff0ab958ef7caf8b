# An undo reaches the links that were closed last

**Found by** the testers `pages` and `user`, both models (N9, `public_links_stay_open`). After one ban had closed the links, `close_links` with `undo` put nobody out, and said that it had worked. In a public room the call did nothing.

**Cause.** It looked only at open links, and never at the room's kind.

| option | why not |
|---|---|
| Undo every link that the room ever had. | One leaked link would put out all who ever came by one, with their messages. So would a retry. |
| Refuse while none is open. | A moderator who first banned one raider has no remedy for the rest, and a retry fails. |
| Find the last ones by their times. | Renewals and anybody's replays change those. |
| **Each closing names the one before.** | Chosen. |

**Fix.** With no link open, `undo` applies to those that were closed last. A room that is not private refuses the call with `400`.

**The first fix was wrong.** It named the earlier closings themselves. An `undo` of their author voided that order, and the call then put out an older link's members, as a tester, a model, showed (`undo_of_links_hits_older_link`).
Closings now name marks of the links, and an `undo` names them again. If it has voided the last links themselves, the call is refused. See `overruled::undoing_a_moderator_does_not_change_which_links_were_closed_last`.

**Cost.** 32 B a link, and 16 B a link in each `undo`. Release 3d626c98 recorded no order, so where it has closed several links the call is refused with `400`, until a newer node has closed one.

**Tests.** In `joining.rs`: `an_undo_of_closed_links_puts_out_whom_the_last_admitted_however_often_it_is_asked`, and the two after it.
