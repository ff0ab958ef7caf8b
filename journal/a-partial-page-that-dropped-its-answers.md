# A partial page threw away the answers that it had

**How it showed.** In a trial, a page with `partial=true` lacked a message while three keepers were sound, and two of them had just sent it. Scripted, the page was empty.

**Cause.** A keeper that has just become ready makes the answers from before that moment count no more. Those keepers were left with no cause, so the read
took them for unreachable. Asking them again waited for the budget of retries, and after 2 s the page settled for the one answer that was left.

**Fix.** They are asked again at no cost, and count as catching up meanwhile, which a partial page waits for.

**Test.** `a_partial_page_asks_again_those_whose_answers_a_newly_ready_keeper_has_outdated`.

**Cost.** None known. A keeper can have the others asked again once for each time that it is asked itself.
