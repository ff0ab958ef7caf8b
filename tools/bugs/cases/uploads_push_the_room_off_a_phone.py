"""The page works at a phone's size (web.md).

Ada picks 20 files on a slow line. Their rows take the whole screen: the messages get 11 px, and the box to write in lies
below the screen. Rows of failed uploads stay until each is discarded.
With --control she picks two.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
