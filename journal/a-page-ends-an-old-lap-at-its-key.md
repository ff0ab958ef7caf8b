# A page ends an earlier page's lap at the cursor's key

**Found by** a model tester: `page_after_late_messages_has_a_hole` (N27).

**How it showed.** A complete page had `first` and `third`, and lacked `second`, which was acknowledged 10 s before.

**Cause.** A lap reads as of its first page's marks. A page that finished an earlier page's lap went on beyond the cursor's key with those.

**Fix.** It stops that lap at the key, and begins a new one. If that meets a late message which belongs before those that the page has, the page ends there, and says that there is more.
Streams keep the old way: they get everything in the end, and their order does not rest on a page.

**Wrong guess.** I first let any page go on with a new lap where one had ended. Beside a lying keeper and two dead ones, each new lap then broke, and a reader of partial pages got no further (`cursors_lead_to_what_a_liar_hid…`). Only a complete page that has stopped short now goes on.

**Test.** `a_page_that_ends_an_earlier_pages_lap_has_all_that_was_acknowledged_since`.

**Cost.** One more round for that page. It spares the empty page that used to follow.

**Left.** A message that comes behind the cursor's key while a lap is under way is still left to the next lap. It is late either way.
