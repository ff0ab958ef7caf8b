# Three false alarms of the outside check

**Found by** a review that ran `tools/check` at other rates than its default. All runs here are of 04958a8, on three cores of a busy machine.

## A non-signer "was never told"

`local --rate 150` failed so, though the non-signer had heard `over_quota` 1,154 times. A cheat may reword what it hears, so the check also wants a neighbour to count a refusal.
But one that asks slowly is held for its signature and never cut off, and no account counts that.

**Wrong guess: that those refusals are in `deferred_total`.** They are counted only for the whole node, and honest nodes are deferred too.

**Now** a neighbour may instead say that the signature is overdue, if no neighbour that said so goes on serving it. The same record passes. This goes by the words of an account's `reason`, so new words would bring the false alarm back.

## A pause of the load generator broke promise 5

After a pause the generator sent a second's requests at once. The creditor's 140 alone take the store 700 ms, of a patience of 800.

The check could have left out the publishes after a pause, but would then be blind for seconds. **Now** the creditor makes up for only a tenth of a second, and every publish is still judged.
A run in which it offered under 90% of its rate fails, so pauses cannot make the check easy.

| with the generator stopped once for 1.2 s, alternately | the creditor's publishes that were refused |
|---|---|
| before | 364 of 2,981; 156 of 2,937; 264 of 3,022 |
| after | 0 of 2,790; 0 of 2,739; 0 of 2,596 |

## A taker's allowance was spent at its first refusal

Each store has an allowance, so the others rightly go on serving, and the taker's share depended on when in the run the first one ended. Going by each topic's first refusal was rejected on paper, since a topic moves to other stores with each chapter.

**Now** a publish counts if any store that took it had already given the taker the documented 2.5% of its disk. That also counts a taker that is never refused, which the old rule did not.
It no longer counts what a store gives below 2.5% after it has refused.

In one record at `--rate 550`, the share went from 0.57% to 0.04%. The nine stores had given from 2.10% to 2.53%. No run here passed 5% under the old rule, so only a made-up record shows that alarm.
