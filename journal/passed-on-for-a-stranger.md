# What a node passes on for a stranger has a small budget

**Found by** `frames`, a model (N114, N115). K148 was known from [the first budget](unpaid-traffic.md).

**How it showed.** At 10 Mbit/s, one stranger got most of a store's own users refused. It sent requests for tips or subscriptions and withdrew them, or reads that were padded to 384 kB.

**Cause.** Each went on to up to four fellows, on links of the best class, so no rank put it behind honest work. Only a stream's *start* was counted, and none came. A read counted as 160 bytes, and only keepers checked it.
The same mistake was in publishes with false locks, which cost one unit at any size, in the copies that go to spares, and in polls.

**Fix.**

- Strangers have a second budget, for what goes to others: 1 MiB at once and 64 KiB a second. Members' subscriptions and tips count against their family's budget.
- A request counts at its true size each time that it is passed on, in the allowance too. A proof gives a stranger back the part that its price covers.
- A relay checks a read with the keeper's own function.
- One key may use a quarter of either budget's rate, and one machine half. A stranger can no longer open a second budget by saying that it relays.
- The wire has no refusal for tips. So the listener is kept, its ear tries again in 10 s, and an empty tip then says that some may have been missed.

| what a stranger sends | what bounds the work |
|---|---|
| `Request`, `Subscribe`, `Overhear`, `Poll`, and their withdrawals | the new budget |
| `Gossip` | the first budget |
| `Ping`, `Clock`, and a stray `Item` or `Tip` | one short answer, on its own link and in its own class |
| `Silent`, `Hear` | once in 10 s, and once a tick, for each store, whoever asks |
| `Ledger` | a signature in 200 ms |
| `Place`, `Standstill`, `Moved` | one bounded value for the link |
| `Want`, `Keeper`, `Carry`, `Look`, `Deposit`, `Seek`, `Where` | They are only for members or fellows. |

**Tests.** Four in `sim/tests/sim/unpaid.rs`, from `little_is_passed_on…` on, and `strangers_that_take_all_they_may…`. In the three scripts, none of 80 requests is refused.

**Wrong guess.** The first budget looked sufficient. With the defaults its burst is 3 GB, which is 40 minutes of that line. A higher price for long reads was no option, since both ends compute it and one may run 0.3.0.

**Cost.** A stranger starts about 2,600 streams at once at one node, and then 55 a second.

**Left.** Four keys at two machines can still use up what strangers share (`strangers_at_many_machines…`). A witness's first report is not counted against the stranger whose subscription caused it.
