# Does what passes on imitated machines pass on real ones?

**The question.** Release 0.2.0 collapsed on 50 one-core machines. Today's code meets the gates on eight imitated ones. But the imitation only burns CPU for each datagram:
it has no disk, no tunnel, no machine that loses power, and a sixth of the nodes. One machine cannot show whether 2,000 nodes hold the gates, nor which costs the imitation gets wrong.
Fifty machines are the size at which the collapse was seen, and so the smallest that answers.
