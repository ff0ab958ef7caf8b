# A certificate's renewal follows the wall clock

**Found by** the tester `outside`, a model (N74, `acme_after_slow_clock`).

**How it showed.** A node that had started 90 days behind never asked to renew a certificate with one day left.

**Cause.** The library works the wait out once, as it loads the certificate, and then sleeps on the steady clock. That also stands still while a machine sleeps.

**Fix.** The node compares the two clocks every 10 s. Once the wall clock has gained an hour, the library begins anew from its cache. The old certificate is served meanwhile.

**Test.** That case. **Cost.** An order that is under way at such a step is made again.
