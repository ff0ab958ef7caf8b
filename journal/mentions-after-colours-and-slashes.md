# IRC's colours and a slash hide no mention

**Found by** a tester, a model.

**How it showed.** A coloured `@ada` mentioned nobody, a search missed a coloured word, and `@bob/@ada` reached only Bob.

**Cause.** A colour's digits were taken for the start of the word. Any `@` after a slash was taken for part of an address.

**Fix.** Words and mentions are found in the text without those digits. A slash after another mention begins no address.

**Tests.** `irc_colour_hides_mention`, `slash_hides_second_mention`, and cases in the tests of `text.rs`.

**Cost.** One copy of the text. Messages that were indexed before keep their old words until `rooms.db` is made anew.
