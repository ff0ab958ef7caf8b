# Reaching a prefix does not count as loading it

**Found by** a tester, a model (`member_breaks_others_searches`).

**How it showed.** One member sent 12 million times the word "a", and everybody's search for "tomato" got `413`. A rare prefix among a million ordinary messages could too.

**Cause.** FTS5 reaches a prefix by reading through the term before it. [The bound on memory](a-search-loads-a-bounded-part-of-the-index.md) counts pages, so it took that for a common prefix, and checked every text.

**Fix.** The search measures the way there with `fts5vocab`, which loads nothing, and allows the prefix that many pages more.

**Tests.** The script, and `a_rare_prefix_beside_a_very_common_word…`.

**Cost.** Those pages are read up to four times: 0.06 s in the script. A prefix that really has millions of matches is still checked in the texts.
