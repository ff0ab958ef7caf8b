# The chat's engine has parts, and is told the time and the network

## The problem

`Engine` had 30 fields, 27 of them public, and methods in 20 files. Any of those could change any field, and did: the code of read marks
moved notifications' cursors, and the code of aliases read a table that notifications declared. It read the machine's clocks, held the whole `Service`, and ran its own
async loop. So a race in rooms could only be tested with real processes, in 10 to 100 s and with no seed.

## The choice

Listing which fields each file touched gave two sorts. Nearly all files read the driver, the timeline and the accounts. Every other field belonged to one or two files.

- The first sort is the *model*. `View` is the model as one account sees it, and can change nothing. Pages, names and messages need no more.
- Each of the rest is a part with private fields, which is lent the model for one call.
- Three calls went from read marks up to notifications or to the calls that wait. Each is now a value that the lower part returns, or is given, and the engine carries.
- `Host` has eleven methods: the time, randomness, the users, the blocked, commands for the core, stamps and seals, and threads. `Engine::round` is a plain function, and the node's thread only waits between rounds.
- `Position` and `Number` were both `u64`, as times often were. The conversions between a time and a position now have names, `Position::at` and `time`.

Maps that the engine walks are ordered now, so that a seed replays. Speed was not measured.

## Options that were not built

- **Parts that queue actions, as in `mesh`.** Most calls here read three parts and return a value, inside one transaction. Queues would have turned each into a state machine.
- **`now` as an argument of every method.** A turn ends after 5 ms of real work, so the engine reads the clock in the middle of a call. It gets a `Clock`.
- **A file for each part.** One commit of `rooms.db` must cover a message, its number and the notifications' cursors. So the timeline is shared, and the tables of marks and arrivals stay in `chat-store`.

## Who owns what

The first three parts and the driver of `rooms` are the *model*. Each later part owns its state and is lent the model, and only `engine/` joins two of them. [A test](../crates/chat/tests/layers.rs) checks the imports.

| part | owns |
|---|---|
| `accounts/` | which account each user has, and `accounts.db` |
| `messages` | `rooms.db`, where a message has a `Position` in pages and a `Number` in `updates`. The last 16 MB are in memory too |
| `uplink/` | publishes, reads and streams under way, and who pays |
| `unread/`, `updates`, `encoded` | read marks, counts, and what is new after a cursor, as JSON that its readers share |
| `search`, `notifications/`, `edits` | the searches, subscriptions and renewals that wait or run |
