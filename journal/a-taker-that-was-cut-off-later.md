# A taker that was cut off later

**Problem.** `a_taker_gets_under_five_percent_of_any_nodes_traffic` began to fail. A node with no store reads 20 topics, 50 times a second for 120 s,
and the last 500 reads had to be refused. With 12 stores only the last 492 were, and before them about one read in 20 was served.

**Wrong guess.** That a notice was being lifted again and again, or that the shorter answers of [a page in one round](a-page-in-one-round.md) were charged too little.

**What it was.** One read in 20 is one topic. Reads served in each 10 s were 500, 500, 442, 263, 204, 160, 29, 25, 25, 25, 25 and 1, and then none of 18,000.
Topics drop out as their keepers' allowances are spent, and the last did so at 110 s. The meters are sound: the store that sent most sent 6.0 MB, or 1.5% of its budget,
and had charged 5.4 MB. An allowance is in bytes, so a deadline in seconds also demanded that a page be dear. Which saving moved the cut-off past it was not bisected.

**Options.** Charging for the bytes that an answer no longer has would take the saving from honest readers. A longer flood alone would be a weaker test, and fail at the next saving.

**Chosen.** The test reads until it is cut off, and bounds the bytes instead of the time.

| | before | now |
|---|---|---|
| refusals in a row at the end | 500 | 6,500 |
| what any other node may send | 5% | 2%, as [fairness.md](../docs/fairness.md) promises |
| what the taker's own node may send | 5% | 5%, over at least twice the time |

It fails if the nodes' allowances are 1.5 or 2 times what they should be, and still passes at 1.25.
