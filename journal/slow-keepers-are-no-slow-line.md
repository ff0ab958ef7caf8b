# Slow keepers are no slow line

**Found by** a model, testing [the window of large publishes](large-publishes-take-turns-on-a-slow-line.md), which had caused it.

**How it showed.** The homes of one topic had slow disks. While 60 kB messages went there, 12 of 200 publishes of 5 kB to sound keepers were refused.

**Cause.** A publish held its share of the node's window until it was answered, for up to 8 s, though its bytes had long left. Its slow answer then shrank the window below one message.

**Fix.** A share lapses after twice the time that the last publish to *another* group would have taken at that size, or after 2.5 s if there was none. From then on it holds up only its own group, which the line passes over.
On a slow line every group is slow, so shares last as they did.

**Tests.** `slow_topic_refuses_other_topics`. `slow_line_acknowledges_nothing` still passes.

**Cost.** A slow answer still shrinks the window for all, until the next quick one.

**Options not built.** A window for each group bounds nothing in a large network, where nearly every publish has another group. Always letting two groups go at once doubles the time on a slow line, which calls in the spares.
