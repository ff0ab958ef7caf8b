# A keeper that forgets a fellow's life does not keep its own (N46, K3)

**Found by** a model that read [the argument for stops](a-stop-is-a-pause.md#among-four-it-is), and shown on real processes by another.

**How it showed.** Of four stores, D's disk hung, and A and B were moved and caught up. D was then killed and started, beside the old machines of A and B. Those three served a whole page with a hole.

**Cause.** D had let both catch up without saving their new lives. A crash counts as a pause because it forgets nothing that was promised. This one forgot the only thing that showed the old machines up.

| option | verdict |
|---|---|
| A stop keeps the life only among five. | Three of four that are stopped beside a dead store would wait for an operator. |
| Among four, nobody catches up beside a disk that cannot save. | One sick disk would stop a group after any power cut. |
| **D's resume note counts for nothing from such an answer until that save.** | Chosen. It costs only in the case that was wrong. |

D then starts as after a power cut, and needs three whole sources or everyone. Either way it hears C, which knows of the new lives. While D runs, it knows of them itself.
So the guarantee is as wide as before it was narrowed: a store that was stopped, and ran elsewhere, counts as an old disk in groups of any size.

**Tests.** `two_of_four_that_moved_beside_a_hung_disk…`, which was expected to fail, and `a_process_that_ends_before_it_has_saved…`.

**Cost.** A store that is restarted before its failed disk has saved again needs a catch-up, if a fellow had one meanwhile. D must run this release.
