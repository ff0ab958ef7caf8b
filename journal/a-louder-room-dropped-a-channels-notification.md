# A louder room dropped a channel's notification

**Found by** a tester, a model. A message in a channel at `all` awaited its retry. Its user raised the community from `mentions` to `all`, and it never notified.

**Cause.** The room's cutoff for plain messages held in every channel, as its floor had before. I had seen that, and judged it too rare.

**Fix.** It does not hold in a channel that had a level of its own by then.

**Test.** The case `louder_room_drops_a_channels_notification`.
