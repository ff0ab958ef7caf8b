"""Runs a case whose steps need a browser, and so are in web/test/cases."""

import os
import re
import subprocess
from pathlib import Path
from typing import NoReturn

from .steps import CONTROL, finish, need


def run_steps(script: str) -> NoReturn:
    control = {"CONTROL": "1"} if CONTROL else {}
    node = ["node", "--experimental-websocket", "--import", "tsx"]
    command = [*node, "--test", "--test-reporter=spec", f"test/cases/{Path(script).stem}.ts"]
    done = subprocess.run(command, cwd="web", env={**os.environ, **control}, capture_output=True, text=True)
    wrong = re.search(r"actual: (\[.*\]),\s+expected: (\[.*\]),", done.stdout)
    need(done.returncode == 0 or wrong, f"{done.stdout[-2000:]}{done.stderr}\nset-up: the steps failed")
    finish(not wrong, f"the page has {wrong[1]}, and not {wrong[2]}" if wrong else "the page is right")
