# A node with a small `uplink` never linked on loopback

**Found by** a tester of the operator's tools.

**How it showed.** An idle relay with `--uplink 256kbit/s`, beside eight stores on its own machine, made 78 handshakes and kept at most one link. It sent 1.5 times its cap, and refused every request.

**Cause.** On loopback each call and answer was padded to 32,000 B, and charged to the cap. A round of dials left a debt of over 5 s. The links' first frames timed out behind it, and the new dials renewed it.

**Fix.** A node with a cap neither tries nor accepts that size.

**Test.** `a_handshake_on_loopback_takes_under_a_second…`. **Cost.** Such a node's links on loopback use packets of 1,452 B.
