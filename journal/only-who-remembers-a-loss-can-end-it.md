# Only a store that remembers a loss can end it

**Found by** a tester, a model, that attacked [the list of losers](a-loss-is-inherited-and-ends-with-one-copy.md).

**How it showed.** Three keepers had lost the same messages, and nobody had given them up. Whole pages lacked them all the same:

| case | what had been forgotten |
|---|---|
| `old_log_ends_a_loss`, `full_backup_shows_a_hole` | The count of damage, since a backup overwrote the manifest. |
| `damage_hides_an_old_disk` | That the disk was old, since one flag stood for that and for damage. |
| `shrinking_network_forgets_a_loss`, `leaving_keepers_serve_a_loss` | The loser's own entry, which went when it handed the span over. It came back to the span as whole, and all struck it out. |
| `emptied_logs_serve_a_hole` | Everything in the log. A log without its label also turned the machine's proof of a restore into a mere doubt. |

**Cause.** Showing no loss was taken for having made it good.

**Fix.** The loss is kept where the thing that forgets cannot reach it.

- An index with holes counts as damage, whatever the manifest says. It ends when the scrub has read the records again.
- The saved state has the length that the damaged log should have. A log that starts shorter, or without damage and at another length, is another log, and its store stays a loser.
- A disk that has gone back is noted apart from damage, so the end of the damage does not end it.
- A log that is behind its own saved state counts as known damage.
- Only a store that has been ready in all of a span is believed to be whole there. One that is new to it takes its fellows' word about itself, and takes one fellow's list if no other source has served the span.

Reading turned up one more. A segment that was put back was read only as far as the manifest had noted, which after a crash is a second short. It is now read to its last whole frame.

| option | verdict |
|---|---|
| Require all three losers' files. | Reasoned: three old backups pass as easily as one, and `refilled_stores_go_on_refusing` would show again. |
| Let only damage that ends while the process runs count. | Reasoned: a complete log that is put back during a stop would need `give-up`. The saved length tells that one apart. |
| Name the lost extents in the list, so that any store can check itself against a fellow's word. | Not built: it needs a new query of the log, and a segment's number says nothing once a log has been refilled. |
| Let any three old or empty folders raise the refusal. | Not tried: a network that is restored whole would refuse reads until each operator gave up. It stays beyond the assumptions. |

**Tests.** Those six cases, five in `sim/tests/keeping/losses.rs` and two in `store/tests/log/outages.rs`. All fail without the fix.

**Cost.** More refusals end only by `give-up` or by another loser's files: that of a store whose log was emptied, or lost its end just after a crash, or that has handed the span over and keeps it again.
Format 6 of the saved state, which no release wrote, has one more field, and is saved each second in which the log of a store that awaits its files grows. A liar that is a span's only source can have a newcomer refuse its reads. It could already hide its messages.

**What a second tester found.** A log that was behind the saved state counted only if the machine's memory or a fellow refuted it too, which after a reboot neither may (`reboot_hides_an_old_log`). The state's word is now enough. That alone mended one run in three, since its watermark stops short of copies that are still settling. So the marker of a clean stop counts too.
The state may not have been saved since the first message (`power_cut_hides_emptied_logs`), so an empty log without its label counts too. So does an older log beside a state that the machine's memory knows to be the latest.
Three logs that go back after a power cut, to a time after the watermark that was last saved, still pass as three old disks (`three_old_logs_serve_a_hole`). With 15 s between the last publish and the cut, pages were refused. Saving the state as often as the log grows would show them, at a second sync for each batch.

**Wrong guess.** That the simulator's test of emptied logs stood for the real case. It passed while the program still served the hole, since only the program labels its log.
