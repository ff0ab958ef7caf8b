# Every door gets seeded changes of valid input

A model read the code that input reaches, for panics and overflows, and wrote [a test for each door](../docs/internals/simulator.md#fuzzing). Each changes input that is valid, and signs it if a member could, since random bytes stop at the first check.

These are the long runs, on debug builds, which catch overflows. They were made on several commits of this round.

| door | seeds | found |
|---|---|---|
| handshakes, from both sides | 30,000 | nothing |
| a channel's packets | 30,000, with 5.5 million packets | nothing |
| signed reports and findings; records of the membership | 60 each | nothing |
| cursors, pointers, records and imports, at a core | 80, of 800 steps | nothing |
| rooms' records, messages and backups | 800, of 30 forgeries | nothing |
| HTTP, both WebSockets, IRC, RoomServ and links | 30, of 72 connections | nothing |
| exports | 30, with 720 imports, of which 524 were taken | nothing |
| webhooks' answers | 20 | nothing |
| configs | 30, on 5 nodes each | [a size that overflows](a-size-has-a-ceiling.md), and nothing after its fix |
| invitations | 100,000 | nothing |
| a node's small files | 400 | nothing |
| [rows of the databases](a-damaged-row-costs-only-its-own.md) | 25, with 425 rows | nothing after the fix |

A first run of 100 seeds of HTTP and IRC met its time limit of 280 s, and is not counted.

**Not tried:** changes to `known-stores`, `state.redb`, `trails/`, `idempotency/` and `acme/`, and an ACME server's answers. The crate `store` was not read. Most of `replica`, and of the keeper, overlay and transfer in `mesh`, was only searched for `expect`, `unwrap`, indexes and divisions.
