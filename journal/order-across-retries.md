# A sender's order across retries

**Problem.** Five messages typed during an outage or under a rate limit were stored as 2, 5, 1, 3, 4. History is in the
order of `sent_at`. The TypeScript client used keys, whose time the node picks at the first try that it admits. The Rust
client used stamps, but took one only once it had a connection. Each call then paused for its own random time.

Only the last option was built.

| option | trouble |
|---|---|
| one publish at a time for each topic | one message a round trip |
| pipeline, and on a refusal go back to the oldest | a token can refill between two requests in flight, so the second is stored first |
| "after key K" in the request | state on the node for each sender and topic, lost at a restart |
| stamps alone | history is right, but live readers get the retries in any order, and a thousand refused calls all keep trying |
| **stamps in the order of the calls, and go back to the oldest** | a stamp lasts 10 minutes |

The first release had the page use keys "since a key needs no clock, so a message can be queued while offline". That was
a wrong reason: a queued message can take its stamp when it is first sent. A caller's own key now travels with a stamp,
or keyed messages would have kept the fault.

**A reply before its question.** With stamps, the example bot's "pong" was stored before the "ping": a client's reckoning
of the node's clock is late by the greeting's journey. Both clients now stamp after every message that they have read,
unless it is over a second ahead.

**Past 10 minutes.** Letting the node take older stamps would make a retry safe for ever, but any user could then write
into yesterday's history, and a message that never arrived would appear an hour up the page. So the client reads history
back to the stamp, and takes a new one only if the message is absent. It waits 12 s after its last try first, since the
node may still be working on it. What is left: a copy that reached only keepers that have been down ever since is not in
the page, and comes out as a second message when they return.

**The page has no Retry button.** It retries until the user discards the message. The button was the only way to reach a
lapsed key, and giving up after 30 s left messages unsent after any longer outage.

**Its own copy.** The page used to match a live message to an unsent one by text, and hid it until the receipt came. With
a stamp the match is exact, so the copy is shown as *Delivered*. It does not prove three copies, so the retries go on
behind it until the receipt comes.
