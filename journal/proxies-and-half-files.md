# Only a node's answer is final, and a file is named once it is whole

## A proxy's page

`tail` and `room tail` exited when a proxy answered 404, or a network's sign-in page 200. The Rust client took any status but 408, 429 and 5xx for the node's. The same rule made a sign-in page's 200 a success for `user revoke`.

A longer list of statuses would have left the kind open. Now an answer is the node's only if it is a refusal, a success in JSON, or a 204. Anything else is a failed connection, as it was already in Python and TypeScript, which `tail_quits_at_proxys_page` now runs too.
A wrong address still fails at once, since the first connection is never retried. A refused WebSocket's body can be cut short, so a 401 that asks for `Bearer` is final without one. So is a 413, which no retry helps.

## A proxy's password

Both the password and the token want `Authorization`.

| place for the token | verdict |
|---|---|
| the query | Proxies log it. |
| `Sec-WebSocket-Protocol`, which nodes happen to read on every request | It would work with 0.4.0, but proxies may drop it from plain requests, and browsers cannot set it. |
| `Ledgerpost-Token`, only when the URL has a password | Chosen. Nothing changes for other URLs. |

The TypeScript client is left out: `fetch` refuses such a URL, and a WebSocket cannot be given headers.

## Files

Of all that the command line writes, `room download` and `bench --record` wrote under the real name. Both now write a draft beside it. A record that goes to a pipe or a link is written in place, since a rename would replace that.
`found` wrote each file whole, but a failure between two, or a closed standard output, left a charter without its founder, which then blocked the next try. It now writes all before it prints, and removes them if one fails.

## Outside services

A VAPID token serves its audience for an hour. A subscription at Apple that would have no `sub` is refused: the node has no true address to put there, and the push service's own would be a lie. None of this has run against Apple.
The ACME folder is synced before a new certificate is served, and a failed order or write is a warning in health until the next certificate is saved.
