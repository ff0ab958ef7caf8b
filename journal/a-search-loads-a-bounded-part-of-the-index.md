# A search loads a bounded part of the index

**Found by** the tester outside (a model), as N60. `one_search_takes_memory` showed it: one search took eight times its user's messages in memory.

**Cause.** FTS5 merges all matches of each prefix into memory, whatever the query's range.

**Fix.** Repeats are dropped. That was the lead, but it is not enough: `a-aaa b-aaa` loads the prefix twice, and one prefix alone grows with its room.
So SQLite's progress handler counts the pages read, and ends a query at about 8 MB. The search then asks FTS5 only for up to four prefixes that are cheap, and checks the texts for the others.
A costly prefix is a common one, so that soon fills a page. `hard_heap_limit` lost, since it would fail the engine's own writes.

**Cost.** In a room where a prefix has millions of matches, a search for it reads those 8 MB in vain.
I had guessed that a rare prefix is always cheap. But FTS5 reaches one by reading through the term before it, so next to a word with millions of matches it counts as costly, and its search can run out of time.

**Tests.** The script, and `a_prefix_with_too_many_matches_to_load_finds_the_same`.
