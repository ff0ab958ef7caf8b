# Adding stores to full ones

**How it showed.** Three full stores got four more of the same size. The new ones filled with old messages at once.

**One cause, fixed.** A home copied everything, even what three others held. While a fellow is full it now makes no fourth copy (`stores_that_are_added_to_full_ones_make_no_fourth_copy`).
Its comparisons cost more meanwhile, as those of a spare that stands in do. On real processes 119 of 128 topics then took publishes, and a message had 5.7 copies.

**Still open,** each with a test that is expected to fail.

- A full store never frees a span that it has handed over, so a group with three of them takes no publish. And when a span loses one holder, all its new keepers copy it at once.
- A store too small for its share takes the place of a larger one in a group, and stays there.
