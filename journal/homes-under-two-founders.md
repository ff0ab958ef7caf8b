# One founder's invitees held all the copies

**Found by** the outside check of 4ed7657.

**How it showed.** With three founders, of whom one had six of the eight operators, over a third of messages had all their copies under that one.

**Cause.** A group took a keeper under each founder, but its homes were the first three in ring order. The others were spares, which hold nothing.

**Fix.** If the homes are under one founder and a keeper is under another, that keeper becomes the third home. Test: `the_homes_of_a_group_are_under_two_founders_if_its_keepers_are`.

**Cost.** Those groups get a new view at the upgrade, and copy their span once. On nine real stores from either release, readers that came at once got whole pages, from saved cursors too. A store under a rare founder can be home to eight spans in place of three.

Disks of mixed sizes also fill less evenly, which an existing test caught. In eight models of 36 to 60 stores under three founders, the first refusal came at 85% full on average, and with the rule at 81%.
More candidates for each place, or a lower least gain, did not help. A fourth trim gave 83%, but lowered the stakes of large stores.
Weighing each store's pace by its sixth power, in place of the fourth, gives 83% too, and was kept.

**What cannot be had.** A group looks among eight operators. Without that bound, two stores under rare founders would have to hold a copy of everything that a thousand others hold, so the manual now gives the condition.
`the_homes_of_every_group_are_under_two_founders…` is expected to fail.
While a home is down, a spare of any founder stands in.
