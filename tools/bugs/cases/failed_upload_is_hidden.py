"""The page says truly what has become of what was sent (web.md).

Bob's file is on its way when Ada makes the channel one for announcements. It is refused, and its row, with the reason
and Discard, is hidden with the composer. So the file vanishes from the screen as one that was sent does.
With --control he is refused for a timeout, which leaves the composer.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
