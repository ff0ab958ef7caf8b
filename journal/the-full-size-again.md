# The full size again

**The question.** [The last run](where-the-time-goes.md) was worse than 0.4.0's, and the imitation has since [traced that](what-a-fault-costs-the-others.md) to the reads of the hold for order.
Is the regression gone among 40,000 nodes, where a node has five times the links and shares no keepers? What does the profiled build give on real machines, and what does a cut still cost?
It takes the same shape as that run, so that the two compare: 125 machines of eight cores, for one calm minute and one with a cut.
