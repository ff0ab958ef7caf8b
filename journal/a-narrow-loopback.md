# A narrow loopback

**Found by** the outside check of 4ed7657.

**How it showed.** Stores at 127.x never linked where that path carried only 1,500 B, as a tunnel does.

**Cause.** Such links used packets of 32,000 B untried.

**Fix.** A dial first sends a call of that size, and the link uses the size of the first answer, so both directions are tried. Asking the kernel for the MTU would miss a tunnel.
At first every dial did so, and 600 at once overran the socket's buffer. Now 32 at a time do, and the others get 1,452 B.

**Test.** `a_link_over_loopback_uses_only_packets_that_have_got_through`.
