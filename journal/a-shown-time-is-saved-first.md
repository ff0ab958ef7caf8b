# A time that is ahead is saved before it is shown

**Found by** the project's own test (K25).

**How it showed.** A node showed a question from a clock 9 s ahead, and crashed. The reply then stood before the question.

**Cause.** [A topic's time](a-reply-before-its-question.md) was saved for a receipt, but not for a message that was only shown.

**Fix.** Showing one that is over 10 ms ahead asks for the same save, and that connection's answers wait for it. They wait half a second at most, and not for a save that has failed, since a page is owed in time.

**Test.** `a_reply_follows_a_question_from_a_clock_that_is_ahead_though_its_node_crashes_between`, which was expected to fail.

**Cost.** While some sender's clock is ahead, its messages are one sync late, and their readers' nodes sync up to 100 times a second.

**What is left.** A room asks for the save too, but does not wait for it.

K26 and K142 were not changed. In both, a client stamps before word of the topic's time can reach it, and then loses the answer or never asks. The node cannot tell that retry from one of a stored message without remembering every stamp of ten minutes across a crash.
