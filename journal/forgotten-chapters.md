# A node's book lost chapters in two ways

**Found by** the outside check of 4ed7657.

**A partial page.** The contents of a busy topic take several pages. If the first was incomplete and the second complete, the book took the second's cursor, which lay beyond what the first had lacked.
Every later page on that node then lacked those chapters: 509 of 600 messages. A reading now moves the book only while all its pages have been complete
(`one_users_partial_page_makes_no_hole_in_later_complete_ones`).

**Forgetting by computed time.** A book dropped a chapter once the keepers' reach had passed it. Two keepers with a short setting gave a wrong reach after a restart (309 of 800 messages lost to that
node), and so did a step of the arrival clock (581 of 800). An earlier fix had added a second clock to the sum, which mended one case.

Time now only suggests a *recount*: a reading of the contents from their start, at most once in a lease. A chapter is forgotten if a whole recount does not list it, and it had closed before that began. An
open one may be missed while its pointer is on its way.

**Tests.** Those in `chapters/books.rs`.

**Cost.** A node that reads a busy topic reads its contents again about every 18 hours, in the background.
