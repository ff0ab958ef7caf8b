# A revocation removes, and does not only bar

**Problem.** An operator revoked a member, which went on to fetch 5.4 GB over the links that it had. Its store stayed
listed and kept receiving new messages. A revocation only barred new listings, for fear of evicting a subtree with its data.

**That fear was out of date.** It predates the rule that a new group serves nothing until it has fenced the old one and
merged from it. With that rule a sudden departure loses nothing that three honest stores hold.

| option | verdict |
|---|---|
| the revoked store retires itself | Reasoned only: it asks a favour of the one party that is not trusted. |
| fellows treat it as retiring, and vote it out once drained | Reasoned only: it receives messages for as long as the drain takes, up to 15 minutes, and needs three votes. |
| **the directory counts it as departed** | One line in the function from records to stores. Nodes agree whatever the order of arrival, so an accomplice gains nothing. |

A revocation covers a range of operator serials, so a link needs to remember 36 bytes to be checked again, not a chain.
Votes of revoked stores are dropped. That can list a dead store again until honest fellows vote it out, which is better
than leaving three revoked operators the power to evict.

**Measured** on seven real processes with defaults, six of them stores, under 120 publishes of 4 kB a second. The last copy
that the revoked store took was before the command. It had handed over 0.13 s after it. None of 4,765 publishes was refused,
the slowest took 106 ms, and each was on three of the other disks. The operator's relay fell from 1,800 kB/s of pages, all
that it asked for, to 60 to 120 kB/s as a stranger.

**Price.** Revoking one of only three stores would stop the network for good, so that is refused until a fourth has joined.
