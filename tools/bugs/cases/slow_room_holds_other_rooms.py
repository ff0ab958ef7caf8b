"""The page sends what its user writes, or says why not (web.md).

One of Bob's texts waits for a community's slow mode, and he attaches a file there. From then on, a file in any other
room stays at 0%, and every text that he writes after it stays unsent with no reason, until slow mode lets the first go.
Cause: `Uploads.send` (web/src/rooms/uploads.ts) awaits its room's texts inside the one queue of all rooms, and
`heldUpIn` makes texts wait for files that are only queued.
With --control he attaches no file in the community.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
