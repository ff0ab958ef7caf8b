"""An `invite` that is counted must leave its file, and must replace no other.

"folder": `--out new/` names a folder that is not there. The command fails, but the name and the serials are used up.
"race":   two commands with the same `--out` run at once. Both succeed, and the second replaces the first one's invitation.

--control gives each a file of its own. Cases may be named.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, finish

cases = [it for it in ("folder", "race") if it in sys.argv] or ["folder", "race"]
with OperatedNetwork() as net, ThreadPoolExecutor(2) as pool:

    def invite(name: str, out: str) -> bool:
        return net.cli("invite", name, "--from", "founder.json", "--out", name if CONTROL else out).returncode == 0

    spent = "folder" in cases and not invite("ada", "new/") and not invite("ada", "ada.json")
    rounds = range(60 * ("race" in cases))
    both = sum(all(list(pool.map(invite, [f"a{n}", f"b{n}"], [f"out{n}"] * 2))) for n in rounds)
    replaced = 0 if CONTROL else both
    finish(not spent and not replaced, f"a failed invite spent its name: {spent}; invitations overwritten: {replaced}")
