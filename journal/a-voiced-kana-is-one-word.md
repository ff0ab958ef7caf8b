# A voiced kana is one word (N90)

**Found by** a tester, a model (`search_ignores_last_voicing`).

**How it showed.** A search for カキ found カギ.

**Cause.** Normalizing parts a kana from its voicing mark, and the mark became a word by itself.

**Fix.** It stays with its kana. Version 4 of `rooms.db` indexes those messages again, and searches say `complete: false` until then.
The two are not composed, so that mentions stay what other releases find.

**Tests.** The script, and `a_voiced_kana_is_another_word_in_an_earlier_versions_index_too`.

**Cost.** That indexing, once.
