# Fixes that wait on a branch

**Problem.** About twenty fixes were ready together as commit 3fa6efac, and its full test run failed. There was no time for another. So the code went back to 244e1f9b's, and the fixes are on the branch `pending-fixes`, with their entries.

| entry on that branch | what it gains |
|---|---|
| `notes-that-clear-more` | Five tests of `expired` in vain pass. The untraced case was a store that had lost its state file. |
| `past-clocks` | Retries complete after wild clocks, and void tries stay void. |
| `reads-that-gave-up-early`, `ten-thousand-seeds` | Seven of the eight seeds are mended, two of them in the checker. |
| `a-window-of-starts` | 1,024 streams start in 46 s at slow simulated stores, where 17 did in four minutes. |
| `budgets-for-quiet-streams` | The aged overload acknowledges 83%, not 54%, in one run each. It still outlasts its load. |
| `heirs`, and those on rooms | No holes after handovers that 0.2.0 forgot, and nine fixes for rooms. |

## Before it is merged

- `a_node_whose_clock_is_days_off_notifies_of_messages_and_invitations` passed in one run of the suite and failed in the next, at "invite at +2d". It is not traced. A test in `unsent.test.ts` timed out once.
- It changes the notes of expiry on the wire and on disk, under the same versions. An upgrade one at a time from 244e1f9b refused 30% of publishes, and dropped notification levels. The three releases' data opens.
- An earlier tuning of the window slowed 10,000 fresh users from 9.7 to 22.9 s. The last was not measured.

The commit that added this entry undid the earlier fixes. Revert it before merging, or the merge leaves them out.

**Wrong guess:** that seven lines of work could be merged in one late step, each with only its nearby tests.
