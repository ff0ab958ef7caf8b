# A client waits while bytes come

**Found by** a model, testing the clients.

**How it showed.** At 0.5 Mbit/s, the Rust and TypeScript clients never read a page of 1 MB, and said that the node could not be reached.

**Cause.** A whole answer got 12 s, however steadily it came, and each retry asked for the same.

**Fix.** The Rust client counts its connection's bytes. After the 12 s it waits on while 2 KiB come in every 3 s, which pings and greetings do not reach.
A browser shows nothing of a WebSocket message until all has come. So after a page has run out of time there, the TypeScript client retries over HTTP, where a try now ends only after 12 s of silence.

**Test.** The script `long_page_never_comes_on_slow_line`, which runs both clients.

**Cost.** TypeScript still loses its connection once for such a page. In Rust, a call that a node never answers waits for as long as that node keeps the same connection busy with others.
