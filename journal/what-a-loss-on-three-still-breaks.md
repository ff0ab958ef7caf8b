# What a loss on three keepers still breaks

**Found by** a tester, a model, that attacked b2ca42b5 and 523e3b2b. The causes are from reading. The holes in pages have [since been mended](only-who-remembers-a-loss-can-end-it.md).

| case | before b2ca42b5 | cause |
|---|---|---|
| `old_log_ends_a_loss` | refused | The count of damage is in the manifest, which the backup overwrites. A newer segment stays, so `is_other_log` is false, and `Recheck::advance` takes no damage for files that are back. The saved state does not say which extents were lost. |
| `damage_hides_an_old_disk` | refused | `losses.rs` notes `Disk` only if the store is no loser yet, so `Damage` masks it. |
| `full_backup_shows_a_hole` | refused | The short segment's index stays, and `recover.rs` accepts one that is shorter than the file. The replica calls itself whole before that is rebuilt. |
| `shrinking_network_forgets_a_loss`, `leaving_keepers_serve_a_loss` | stores that joined served holes already | A guess for the first: `after_merge` ignores what fellows tell a store of itself, so a loser that keeps a span again calls itself whole. The second is not traced. |
| `former_losers_are_never_struck_out` | the same | `Recheck::ask` needs a status in the current epoch, which a store outside the group does not give. |
| `loss_outlasts_retention` | not reached | Only a store's own `Damage` expires. |
| `replaced_log_goes_on_refusing` | shows too | `life.rs` turns `Damage` into `Disk`, which never ends. |
| `slow_root_drops_a_retry` | shows too | `take_report` renews a copy though the report lacks its record, and `lacking` then does not fetch it. |

**The first three trade a refusal for a hole.** Each needs an operator's restore. The fix stays for now, since without it stores that were refilled or joined served holes with no such step.
Requiring all three losers' files again, and not one's, is the first thing to try.
