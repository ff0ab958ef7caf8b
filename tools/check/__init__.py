"""Checks a running network against docs/guarantees.md, through the public API alone."""
