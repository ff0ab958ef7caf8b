"""The chat page shows no message that has been deleted.

Bob's page has a round trip of 400 ms to his node. He writes in a room where others talk, and a moderator's bot deletes that at once.
A second later his page puts the message among the stored ones, and it stays. With --control the bot waits 2 s.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
