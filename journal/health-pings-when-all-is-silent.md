# The health check pings when no neighbour has been heard

**Found by** a tester, a model.

**How it showed.** A relay that nobody used called itself healthy a minute after it was cut off.

**Cause.** Idle links send nothing, so they looked open.

**Fix.** If no neighbour has been heard for 10 s, the check pings four and answers once one has, or after 4 s. `status` and `doctor` make that check first.

**Tests.** `idle_relay_is_healthy_while_cut_off`.

**Cost.** An idle node that is monitored sends up to four pings every 10 s, and its check takes a round trip.

**Not chosen.** Pings on a timer, or at each `GET /v1/status`: an idle network must send nothing. So that call and the metrics give what the node last knew.
