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

## Over chapters

Each part waits only 4 s, since the page has further reads to make. So such a page could still lack messages (`a_partial_page_over_chapters_is_whole_though_keepers_fall_silent_as_their_group_changes`).

**Fix.** Once it has read all its parts, it reads again those that had no majority, if over 1 s is left. If that runs out of time, it gives what it had.

**Wrong guesses.** That the whole page could be read again: that was too slow, and cut many pages short. And that only keepers that were getting ready were worth it: three pages still lacked messages, after a chapter had failed outright or the home had been silent for 2 s.

**The test was wrong in one way.** It counted a page that ends early and says `more`, which a slow page over chapters may do. Such a page must now have exactly the newest messages.

**Cost.** While a part has no majority, a partial page over chapters takes 2 to 4 s longer, within its 8 s, and reads that part twice. So does each page of a stream's backlog.

### With two seconds left

At first it read again only with over 2 s left, the margin of a page that has nothing to fall back on. Once timings had shifted, one page of the test's 120,000 lacked 14 of its 15 messages.
A trace showed that its home had settled for a spare's answer after 4 s. Its contents took until 6.02 s, so it gave up 25 ms short of the margin, though a majority had been ready for 1.4 s and a read took 0.13 s.

**Fix.** The margin is the 1 s that the second reading needs. **Cost.** A page that comes to an early end after 6 to 7 s may now take its whole 8 s.
**Not tried:** reading an early part again at once, while the others are awaited. A page that ends after 7 s still keeps its early parts, and says that it is incomplete.
