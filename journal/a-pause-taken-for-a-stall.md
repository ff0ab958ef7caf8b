# A trial took a pause for a stall

**Problem.** On c7d9d2b6, trial seed 12002324 ended with "n8: catching up with the other keepers", 90 s after two destroyed stores of 40 had been given up.

**Wrong guess: that n8 had been catching up since the blackouts.** It was ready half a second before the verdict.

| time | what the trace shows |
|---|---|
| 91 s | The two stores are given up, and the trial sets its deadline to 181 s. |
| 93 s | Every node is ready. |
| 101 to 109 s | The two are voted out. |
| 111 s | Nothing is outstanding but a reservation. Those may take 42 s beyond the deadline to lapse. |
| 135 s | A keeper renews some copies from before the blackouts, and sends them to streams. That leaves new reservations. |
| 179 s | The last reservation has lapsed. Nine stores are in a change of group. |
| 181 s | Eight stores are in the next. The trial fails. |

In this seed 37 stores are two to four times as large as the rest, and take further places in turn, which was still going on. Each change pauses its groups.
From 92 s on, stores were unready 273 times, for 0.5 s at the median and 2.5 s at most, as seen twice a second. At most of the trial's looks, which are 2 s apart, all were ready.

**Cause.** The trial was wrong. Without the reservations it would have passed at 111 s. It granted them their time only if nothing else was outstanding at the deadline's own look.

| option | |
|---|---|
| a longer deadline, or no growth in wide trials | checks less in every trial |
| health says ready during a short catch-up | changes the product to suit a test, and the store does refuse then |
| count a briefly unready store as ready | lets a trial end while a group is changing |
| **keep the reservations' time if the network has served, and the ring has gained places since** | chosen |

The network must still be seen serving within 90 s, and with nothing at all outstanding within 132 s. A store that stays unready fails, and with no new place so does one that is unready at the deadline.

**Checked.** With only this change, the seed passes on c7d9d2b6, with the same 523 messages and 687 repeats. Later commits shift its timing, so that it passes either way and is no test.
`stores_that_take_places_in_turn_pause_briefly_refuse_nothing_and_come_to_rest` checks what the trial now assumes: among 12 stores no pause lasts 3 s, every publish and page is served, and the changes end.

**Too wide at first.** That rule excused any violation for those 42 s, however long it had lasted. It now excuses only refusals and stores that are not ready, within 10 s of a look at which the network served.
The seed still passes on c7d9d2b6.

**Still too wide, a review found.** One new place excused 10 s of any unreadiness, such as a failing disk, and refused pages too, though growth promises neither.
Now only a catch-up is excused, and only at the look that finds a new place and at the next. The 10 s remain as the limit for pauses that overlap. The seed passes on c7d9d2b6 as before.

**Not known.** When the 40 stores would have finished growing.
