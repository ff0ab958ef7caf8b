# One user's uploads still get another refused

**Found by** a model (`one_users_uploads_refuse_others`). It is open.

**How it shows.** On an uplink of 8 Mbit/s, one user keeps 32 messages of 60 kB under way. Another sends one message a second.

**Cause.** A user is hot only by its count of requests, so both share one gate and one queue on each link.

| tried, on real nodes | refused of 50 |
|---|---|
| before | 12 to 17 |
| users take turns by bytes in the line for the window (kept) | 21 |
| and a user with a window and 128 KiB more in that line goes as hot for 8 s (taken out) | 9 |

In a second run of the last, the refusals began with the flood and came in a row. By reading, small publishes pass within the uplink's burst, so the window takes the line for far faster than it is. The first 32 then never wait in line, and all go as ordinary work.

**What is left to try.** Count a user's unanswered bytes, and not only those in line. But a change of lane can swap one connection's publishes, in the bundler and between the two gates, and this would bring that to a sender of a few large messages. So lanes must first keep a session's order.
