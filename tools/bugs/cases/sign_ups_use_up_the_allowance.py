"""A few thousand sign-ups use up a relay's allowance for history, and all its users are then refused.

Each use of a sign-up link is one more message in the node's topic of revocations, and after each the node reads that whole topic
again. So n sign-ups read n * n / 2 messages, in no user's quota. The stores here give 100 GB a month, a tenth of the default.
A bystander, who has read next to nothing, then gets 429. After a restart as from a reboot, no token is admitted at all.

--default leaves the stores' budgets alone, which takes about 7,300 sign-ups and five minutes.
--devices has one user add and revoke a device, within their rate, in place of the sign-ups.
--control has the admin add as many users, who each make an account.
"""

import collections
import sys
import time
from collections import Counter

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

DEFAULT, DEVICES = "--default" in sys.argv, "--devices" in sys.argv
MOST, TOPICS = 12_000 if DEFAULT else 3_500, [f"t{n}" for n in range(8)]

with OperatedNetwork() as net:
    for name in "abcde":
        net.add_store(
            name, "founder" if name == "a" else name, *([] if DEFAULT else ["--monthly-traffic", "100GB"]), wait=0
        )
    home = net.node("home")
    assume(net.all_ready(60), "the nodes did not become ready")
    admin, bob, eve, guest = (
        User(home, "admin", home.token),
        User(home, "bob"),
        User(home, "eve"),
        User(home, "guest", "none"),
    )
    code = admin.do("sign_up_link", uses=MOST)["code"]

    def pages() -> Counter[int]:
        return collections.Counter(home.page(topic, token=bob.token)[0] for topic in TOPICS)

    assume(pages() == {200: len(TOPICS)}, "pages are refused from the start")
    count, deadline = 0, time.monotonic() + (900 if DEFAULT else 150)
    while count < MOST and time.monotonic() < deadline and home.status()["standing"]["state"] == "ok":
        for _ in range(10):
            count += 1
            if CONTROL:
                User(home, f"user{count}").do("rename", name="Zed")
            elif DEVICES:
                eve.do("add_device", name="phone")
                eve.do("revoke_device", name="phone")
            else:
                guest.ask("sign_up", code=code, name="Zed")
    time.sleep(12)
    megabytes, answers = home.status()["counters"]["wire_bytes_received"] >> 20, pages()
    say(f"after {count}: the node has received {megabytes} MB; {home.page('t0', token=bob.token)}")
    say(
        "bob has read",
        next(it for it in home.call("GET", "/v1/users")[1]["users"] if it["name"] == "bob")["used"]["read"],
        "bytes",
    )

    home.stop()
    home.home = home.home.rename(net.folder / "rebooted")
    home.config, home.data = home.home / "node.toml", home.home / "data"
    is_ready = within(20, home.start().ready)
    say(
        "after a start with no note in memory:",
        home.health(),
        "a publish gets",
        home.publish("t0", "hello", token=bob.token)[0],
    )
    refused = len(TOPICS) - answers[200]
    finish(
        not refused and is_ready,
        f"after {count} {'revoked devices' if DEVICES else 'new users'} the node had read {megabytes} MB, {refused} of a bystander's {len(TOPICS)} pages were refused, and after a reboot it is {'' if is_ready else 'not '}ready",
    )
