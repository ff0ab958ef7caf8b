# A partial page from one spare

**Found by** the random trials (seed 3001308 on e089ff1, and 4004792 on f936226).

**How it showed.** A page that might be partial lacked messages, though three keepers were sound. It said that it was incomplete.

**Cause.** Its group had changed just as a keeper fell silent. A spare is ready first, since it copies nothing, and its answer alone made the page:

- The page gave keepers that were catching up 4 s. A merge that loses a source takes nearly that.
- The spare's answer outdated the earlier ones, and the round ended before they could be asked again. That counted as `unreachable`, for which a page does not wait.

**Fix.** It waits 6 s, and also if one of its keepers has got ready meanwhile.

**Wrong guess: that chapters were at fault.** The first seed's message was at the home.

**Test.** `a_partial_page_is_whole_though_keepers_fall_silent_as_their_group_changes`, in which 20 of 480 cases failed.

**Cost.** While a majority needs a keeper that is catching up for long, a partial page takes 6 s, not 4.
A page over chapters still waits only 4 s for each part, since it has further reads to make. So it can be incomplete in such a moment, and says so. `so_is_one_over_chapters` is expected to fail.
