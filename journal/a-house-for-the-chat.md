# Users, sessions, the chat and IRC are crates of their own

## The problem

`gateway` held 28,000 lines: HTTP, IRC, users, subscriptions and the whole chat. Its folders imported each other in a circle, so no part could be built or tested alone.
The simulator's tests needed one type of it, `Trail`, and so compiled SQLite and two servers.

A list of every `use` showed how few imports pointed upwards.

| import | how it was cut |
|---|---|
| `Service` owned `Chat` | `Chat` holds the `Service`. The status takes the chat's fault as an argument. |
| the chat asked IRC how many lines a text takes | Wrapping is in `chat`, since a deletion must name every line. |
| a delivery cached IRC's `Post` | It caches a value whose type only IRC knows. |
| a user closed the mailboxes of their sessions | a trait with one method, `Revocable` |
| reclaiming memory was the service's, and needed the door | It is the door's, and takes the pools. |
| notifications asked the door for their share of open files | Both ask `users`, which has the other limits. |
| the listener and IRC took the whole `Port` | `Entrance` has what ports share, and the node hands IRC a listener. |

## The result

| crate | lines in `src` |
|---|---|
| `chat` | 7,116 |
| `sessions` | 5,946 |
| `irc` | 4,530 |
| `chat-store` | 3,616 |
| `users` | 3,595 |
| `gateway` | 2,435 |
| `door` | 1,056 |
| `push` | 463 |
| `trail` | 410 |
| `clock` | 19 |

Neither build times nor speed were measured. A delivery to IRC costs one more comparison of types. Logs name the new crates, so a filter such as `gateway=debug` covers only HTTP.

## Options that were not built

- **One config type in the lowest crate.** `users` would then know of TLS and webhooks.
- **Nested config types with `serde(flatten)`.** Serde does not support that together with `deny_unknown_fields`, and a mistyped key must be refused.
  So `gateway::Config` stays flat, and copies each layer's keys to that layer's type. A new key is written twice.
- **The wall clock in `base`.** The core could then read it, and a seed would no longer replay. Hence a crate of 19 lines.
- **`Trail` in `sessions`.** The simulator's tests would then depend on `users`, and on whatever that stores its users in.

The first plan had no `door`, `clock` or `trail`. Each is something that two crates need, of which neither may depend on the other.

The engine was split next: see [the parts of the chat](parts-of-the-chat.md).
