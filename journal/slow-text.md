# Text that is slow to lay out

**First found by** the outside check of 4ed7657, in a browser.

**How it showed.** Ten messages of one letter with 32,000 accents blocked a tab for 20 s.

**Cause.** Chromium's time grows faster than the length for some text. Of 30 kinds, each 64 kB, these were slow (one run, on a busy machine):

| text | layout |
|---|---|
| skin tones on one emoji | over 4 s |
| accents on one letter | 1.8 s |
| the Thai vowel U+0E33, repeated | 1.5 s |
| Latin and Hebrew letters in turn | 1.2 s |
| one Arabic word | 0.8 s |

**Fix.** Limiting marks alone would have left the last two, which have none. So the page lays out the first 2,000 characters until the reader asks for
more, and never more than 30 joining characters in a row.

One's own unsent messages were left out at first. Once those outlasted a reload, a pasted one that was refused blocked the tab at each load.

**Tests.** Those with "bounded pieces" in their names. They check what is laid out, not how long that takes.

**Cost.** A long message needs a click, and for a hostile one that click can take a second.
