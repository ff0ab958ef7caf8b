"""Runs a case whose steps need a browser, and so are in web/test/cases."""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness import need


def run_steps(script):
    control = {"CONTROL": "1"} if "--control" in sys.argv else {}
    node = ["node", "--experimental-websocket", "--import", "tsx"]
    command = [*node, "--test", "--test-reporter=spec", f"test/cases/{Path(script).stem}.ts"]
    done = subprocess.run(command, cwd="web", env={**os.environ, **control}, capture_output=True, text=True)
    wrong = re.search(r"actual: (\[.*\]),\s+expected: (\[.*\]),", done.stdout)
    need(done.returncode == 0 or wrong, f"{done.stdout[-2000:]}{done.stderr}\nset-up: the steps failed")
    print(f"the page has {wrong[1]}, and not {wrong[2]}" if wrong else "the page is right")
    sys.exit(bool(wrong))
