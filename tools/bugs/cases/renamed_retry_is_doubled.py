"""The chat page doubles a room's message, if its answer is lost and its user is renamed elsewhere before the retry.

--control: nobody is renamed.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
