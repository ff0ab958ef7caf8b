# Streams behind full lines were late, and lost nothing

**Found by** a tester, a model. Its record ended with streams that lacked acknowledged messages, and were still catching up.

Six stores and two relays had lines of 200 kB/s, which the load overfilled before any fault. A partition, a kill and a pause followed. Another model repeated that once, on a busy host, and then ended the load and waited 300 s.

| | |
|---|---|
| acknowledged messages | 1,095 |
| missing from a stream or a cursor at the end | none |
| the last delivery, after the load had ended | about 210 s |
| the latest delivery, after its acknowledgement | 265 s |
| the longest that a stream was late with no notice | 73 s |

Readers went on catching up meanwhile, and most of their pages were refused for the first 90 s. Neither the slow recovery nor the missing notice was traced, and they have no test.
