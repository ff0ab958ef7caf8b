# Retries stayed refused after all clocks were far off

**Problem.** A try with a wild time could go on only if a keeper held it, or if it was [proved void](a-void-try-that-came-back.md). While a disk is away there is no such proof.
The outside check once refused 64 calm publishes so. A second run passed, though one message was refused for 78 s.

| option | verdict |
|---|---|
| doubt fewer disks | On paper. An emptied disk may really have held the try. |
| void it if possible, and else complete it | On paper. It gives more messages a right time, but of two retries at once, one could void what the other completes. |
| take any message whose time suited the clock lately | On paper. A keeper that has just gone wild would take first tries for 15 minutes. |
| **the same, for a retry that its origin marks as untimely** | Chosen. It is the same record, so nothing can double. |

A keeper saves its clock's reading with its count, and keeps the reading before each step for 15 minutes. The time between two processes counts as a step.

**Wrong guess: that repair would soon do the rest.** Among three stores, the one with a new disk knows no earlier clock, and still refused 10 s later. A keeper that takes such a retry now names it to the homes.

**Cost.** No byte or packet on the usual path. The message keeps its wild date, like those that were acknowledged beside it, where a void one got a right date.
A modified node can use such a date for 15 minutes after a step, and the time at which a store stopped for 15 minutes after its start.

**Still refused.** A try whose time no keeper's clock showed, while a disk is away.

## A delayed try beside its void

A keeper remembers the last 16,384 such retries that it refused, each with its attempt's number. It then takes only a later attempt of the origin's same life.
Refusing the message for good would strand a retry whose time has come meanwhile. The list is in memory, so a try that also waits out its keeper's restart still gets in.

**Tests.** `a_retry_from_when_all_clocks_were_wild…` (three), `keepers_take_the_wild_time…` and `a_try_that_was_called_void…` fail without these changes.

## On real nodes

One run each, with the same seed and faults. "An earlier try had a wrong time" came 144 times before the change, and never after. The longest run of refusals for a clock fell from 78 s to 12 s.
The second run still failed "service recovers": 107 of 61,938 calm publishes were refused as overloaded, all before the first fault. Builds shared its four cores, which is the likely cause, but not a proven one.
