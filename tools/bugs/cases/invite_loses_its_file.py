"""An `invite` that is counted must leave its file, and must replace no other.

"folder": `--out new/` names a folder that is not there. The command fails, but the name and the serials are used up.
"race":   two commands with the same `--out` run at once. Both succeed, and the second replaces the first one's invitation.

--control gives each a file of its own. Cases may be named.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from operator_rooms import verdict
from ops import network

control, cases = "--control" in sys.argv, [it for it in ("folder", "race") if it in sys.argv] or ["folder", "race"]
with network() as net, ThreadPoolExecutor(2) as pool:

    def invite(name, out):
        return net.cli("invite", name, "--from", "founder.json", "--out", name if control else out).returncode == 0

    spent = "folder" in cases and not invite("ada", "new/") and not invite("ada", "ada.json")
    rounds = range(60 * ("race" in cases))
    both = sum(all(list(pool.map(invite, [f"a{n}", f"b{n}"], [f"out{n}"] * 2))) for n in rounds)
    replaced = 0 if control else both
    verdict(spent or replaced, f"a failed invite spent its name: {spent}; invitations overwritten: {replaced}")
