# A webhook's receiver gets one second of a slot, and 64 KiB

**Endless interim answers.** Found by the tester of outside standards, a model (N70, `endless_continues`). hyper skips any number of `100 Continue` heads, and only the time was bounded, so a receiver took the notifications' thread.
A try now reads at most 64 KiB. The bound is below TLS, so it also covers endless handshake messages. The test is `the_node_hangs_up_on_a_receiver_whose_interim_answers_never_end`.

**Silent receivers** (K77, a known issue). Forty accounts whose receivers fell silent held all 96 slots for 10 s.
A request that has waited 1 s now moves to a siding, and frees its slot. [The first design](notifications.md) lacked the sockets for that. The door now reserves a quarter of the files above 1,024, up to the 1,152 that 128 slots can fill.
Cutting such a request short (*reasoned*) needs no sockets, but makes an honest slow receiver get it twice. The test is `fifty_accounts_whose_webhooks_fall_silent_hold_up_no_other`.

**Cost.** Up to 1,152 fewer connections, where files and not `max_connections` are the limit.

**What is left.** Others wait about 1 s for every 96 accounts that fall silent at once. A process with only 1,024 files has no sidings. Lookups of names that hang share 512 threads.
