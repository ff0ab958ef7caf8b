# A slow sync covers all that waits

**Found by** a model, testing from the public documents (N53).

**How it showed.** Stores whose syncs take 200 ms, whatever they cover, refused messages of 60 kB at ten a second.

**Cause.** A keeper hands its disk only as many bytes as add a quarter to a lone write's time, and assumes that time grows with bytes. A quarter more is less than one large write, so it never tried two at once.
A write that came during a sync also took up to twice as long, which counted as a queue.

**Fix.** Each sync is timed by itself. While one takes 25 ms or more, and under 1.5 times what the sync of one write does, the disk gets three times its bytes. Otherwise that allowance halves. Quicker disks are served as before.

| other option, on paper | why not |
|---|---|
| Assume that any disk writes 3 MB a second. | One that does not would get a long queue that ignores classes. |
| Allow a write twice the idle time. | It lengthens the queue of every disk. |

**Tests.** `a_slow_sync_covers_many_large_writes_unless_each_adds_to_its_time`, and the script `slow_sync_caps_writes`: 0 of 150 refused.

**Cost.** A disk that is slow by the byte now and then has three large writes in front of a better class, where it had one.
