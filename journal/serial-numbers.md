# Allowances are ranges of serial numbers

**Problem.** An invitation must bound the operators and nodes below it, and be checked offline. A
chain shows one path, so a plain count ("at most 10") can never be seen to be exceeded. The directory
must also be a pure function of its records: nodes that disagree on the ring disagree on keepers,
and a read may then miss a write.

**Options.** All were reasoned about; only the last was built.

| option | why not |
|---|---|
| a count in each link, enforced on the first stores seen | the result depends on the order of arrival, so directories never converge |
| a count, enforced by keeping the lowest ids | every record must be kept in order to count, so one member can grow the set without bound |
| serials, with both holders of a duplicate dropped | starting a second machine from a copied file would take down the first |
| serials as the keys of the record set | chosen |

With serials as keys, the bound needs no code of its own: a second store on one serial competes for
the same entry. The newcomer does not list itself while the holder is live, so an honest mistake
harms nobody, and two that raced settle without a fight. Operator serials are not keys, but keepers
must differ in them, so minting operator keys buys no extra places in a group.

**Price.** An inviter can issue a serial again and displace a store below it. One-way invitations
already hand the inviter that power, since it makes the invitee's key. A two-way exchange would
remove only the second of those, at the cost of a round trip between people.

**Revocation** should bar new stores and keep old ones, but a set has no "before". Refusing on arrival
makes nodes diverge. Having the revocation name the stores that it spares is pure and enforceable,
and was the first plan. It was dropped because a revoker with a stale or empty directory would evict
a whole subtree at once, with its data. So the bar stands at the first hop alone, and a revoked
member with an accomplice could still use up its allowance. That proved too weak: see `revoking.md`.

**Votes** have the same trouble. One record a vote allows N² records, so a store signs one ballot with
all its votes, which also lets it withdraw one. "Three fellow keepers" is circular, since who is a
fellow depends on who was evicted, and brittle: one join nearby would push a voter out of the group
and bring a dead store back. So a vote counts from within 12 operators, where fellows are within 8,
and still counts after the voter has departed. A certificate that carried its own proof of
fellowship would be permanent, but a new node could not check it without the directory's history.
