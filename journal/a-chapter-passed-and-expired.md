# A cursor skipped an expired chapter, and did not say so

**Found by** a tester of the fixes to partial pages and to `expired`.

**How it showed.** A reader that was behind read on, by partial pages or a stream, while an old chapter's keepers were down. When it came back, that chapter had expired and its last message had not.
A third of the acknowledged messages never came, and pages said `expired: false`.

**Cause.** The cursor led back to the chapter only while the contents listed that. Afterwards it was judged by its furthest key, which the incomplete page had moved past the chapter.

**Fix.** A bookmark notes the key beyond which it was read without some part (`Bookmark::doubted`), and is judged by that too. Complete pages move the key on, and drop it once it has caught up.

**Rejected: judging the cursor's named places.** A chapter that was never begun has no name there, nor has one that an unsure reading of the contents missed.

**Test.** `a_cursor_that_has_passed_an_unreachable_chapter_is_told_once_that_has_expired`.

**Cost.** A cursor from an incomplete page is about 32 characters longer. A reader that has had only incomplete pages for a retention hears `expired` with each.
