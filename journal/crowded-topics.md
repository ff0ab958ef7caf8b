# Share a crowd among the stores of its cell

**Problem.** The busiest of 100 machines often held a home of one of the top topics. Nearly every relay of the cell, about 110, was on some
subscriber's path, and each took the topic from two homes. One machine sent 5,200 deliveries a second against a mean of 960, and that topic's publishes waited on it.

| option | outcome |
|---|---|
| Relays take one home's merged stream | Only reasoned about. It halves the load, but a dead keeper then stalls every small topic too. |
| A tree among the cell's relays | They have no links to each other. |
| Past 12 streams a keeper declines, and the relay goes through another store of the cell | Built. Small topics are as before. |

Only a new stream gives way. One that is being mended goes to the keepers, which alone can replay what it missed, so churn slowly undoes the sharing.

**Result.** In a simulated cell of 20 stores and 90 subscribers no store feeds more than 30. On the machines, deliveries sent fell from
6.9 to 6.2 million, and the ten busiest machines sent no more of them than the mean. The extra hop took the delivery p99 from 425 to 530 ms, and it was 460 with the cap on a delivery's waits.
