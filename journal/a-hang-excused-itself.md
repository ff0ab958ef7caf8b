# Faults of the outside check

**A hang excused itself.** `tools/check` took a node to be down whenever a poll of it failed or took over 2 s. A node that hung, or stopped by itself, so excused
its own unanswered requests, and made the next 20 s a rough time for all. This was found by reading.

Now a node is down only from a `down` note until a second after its `up`. The driver writes those as it signals and starts processes. A request may wait 10 s
outside such times, so a short pause no longer excuses a long hang around it. `test_a_hang_does_not_excuse_itself` and the three tests after it show this.
The cost: whoever causes faults by hand must note kills and pauses too, and a starved machine now fails the check.

**Paging by IRC could go on for ever.** `CHATHISTORY AFTER` gives late messages first, as context. `by_irc` counted those towards a full page. After a home had missed
200 messages, every answer looked full, and the last line led back to the same request. The outside check of 4ed7657 showed it. That may be why the case of a topic that outgrows its stores once did not end.

Now context neither fills a page nor names the next, and a request that comes round again fails the case. The tests of `IrcPaging` show it.

**A false alarm.** The first run afterwards blamed a twin for 18% of publishes. All were sent to two nodes that had left or were yet to start. That verdict now leaves out nodes that are noted as down.
