# Certificates, and a token for metrics

**Problem.** An API that faces the internet needed certbot and a hook, and Prometheus needed the admin token, which can also make a store leave.

## ACME

| option | |
|---|---|
| `instant-acme` | By its description a client for the protocol. Challenges, the cache and renewal would be ours. Not built. |
| **`rustls-acme`** | It does all of that, in 40 lines of ours. It adds 32 crates, among them a second reactor. |
| HTTP-01 | It needs a second port, and a second rule in a home's router. TLS-ALPN-01 comes to the port that users need anyway. |

The authority has no default: naming one accepts its terms. The library's own default is a public staging server, so the node always overrides it.

Commands on the node's machine dial its local address and check the certificate against the first domain, since many routers do not turn packets back.

Pebble issues certificates of 10 s, so a test sees a real renewal. **Wrong guess:** that it names a closed port as a connection error. Its words are "Failed to connect".

## The token

| option | |
|---|---|
| a file of its own | A restore would revive a replaced one, unless it joined the admin token's marks and revocations. |
| a user with a role | Users get `503` after a reboot until the network has been asked, which is just when metrics are wanted. |
| **a keyed hash of the admin token** | Nothing is stored. The node's key is mixed in, so a weak admin token cannot be guessed from it. It can be replaced only with the admin token. |

## What the dashboard found

Listing the metrics showed `ledgerpost_versions_peers_0.3.0`. The text format allows no dots in a name, and no test had checked the format. The version is now a label.
A real Prometheus then scraped a store with the new token, and each of the dashboard's queries returned data. No Grafana was at hand, so the layout has not been seen.

## A contributor that gave nothing

A relay that passes on another member's work counts as having served, so that [keepers need not probe it](quiet-accounts.md). It then showed as a `contributor` that gave 0.
Lowering its class would cut the patience for everybody's work behind it from 400 to 50 ms. So it keeps the class, shows as a `newcomer`, and its reason says both.
One that has served only a probe, some 13 units, is still a contributor, as the ledger's page defines it.
