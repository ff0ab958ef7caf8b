# The last runs

## On 25 machines

**The question.** Do proofs that go straight to the origin, and tighter hedges, shorten a publish where hosts pause and a tunnel carries the packets? The imitation has neither, and has misled before.
Do the mends for links that collapse and for late feeds hold there?
Does a month's load hold, and one in which the busiest nodes also follow most topics? If they fail here, the full size need not be asked.

## The full size

**The question.** Do the last mends end the regression against 0.4.0, on the same machines and in its own shape of 250 with four cores? What do a cut and a power loss cost the others, and how much of the stress load holds?
