# A channel never loaded on a slow line

**Found by** a tester of the clients.

**How it showed.** At 400 kbit/s, a channel whose last 14 messages had 64 kB each showed nothing, and the page lost its connection every 13 s.

**Cause.** A browser tells nothing of a WebSocket message until all of it has come. The client gave up after 12 s, and the page asked for the same 50 messages again.

**Fix.** After a read that ran out of time the page asks for a quarter as many, and after a quick one for twice as many.

**Test.** "a page that cannot arrive in time is asked for in smaller parts".

**Cost.** Such a channel still loses its connection two or three times first. A program that uses a client must lower its own `limit`.
