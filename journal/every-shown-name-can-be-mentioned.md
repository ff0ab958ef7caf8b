# A nick can be mentioned, and a dotted name is one name

**Found by** the testers `user` and `public`, both models (N88, N89).

**How it showed.** The nick of one who had signed up reached nobody, and RoomServ did not know it. `@john.smith` reached john.doe.

**Cause.** Only an account's name and id counted, and not its user's name. A name ended at a dot or a hyphen.

**Fix.** An account also answers to its user's name, and calls find those in the caller's rooms by it. A dot or a hyphen between two parts joins them.

**Tests.** Both scripts, and the cases in `text.rs`.

**Cost.** `@Ada.Thanks` no longer reaches Ada. Messages that are indexed already count as before.

**What a tester of this fix found.** `@Jean-Luc` no longer reached Jean-Luc Picard (`hyphenated_first_name_is_not_mentioned`), so a name's first word counts too. A user who was named as another's digits got his invitation (`user_name_shadows_short_id`), so a name that fits both is refused.

**Wrong guess.** That every user's name should count. The check of upgrades then found old messages with new mentions, which a move took away again. Only a sign-up's digits count in every message. Other nicks [count in later ones](a-name-counts-for-a-time.md).
