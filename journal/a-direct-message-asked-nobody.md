# A direct message after a pause asked nobody

**Found by** a tester, a model.

**How it showed.** Her node was paused while he left. Her next message was acknowledged, and he got no new request.

**Cause.** A direct send was planned on a log of any age, which still had him present.

**Fix.** It waits for a read from the last 5 s, which `typing` starts. If that fails or takes 3 s, the message leaves without it, since direct messages have always worked while pages do not.

**Tests.** `direct_message_after_a_pause_asks_nobody`.

**Cost.** A round trip for the first message in a quiet direct room, and a read every 4 s while people write. The request is still missed if the log cannot be read then, or if he left within those 5 s and the node's stream lags.
