"""Tries the rows of docs/operating.md, "A leaked key or token", that concern users.

For each, a thief uses the secret in every way that could outlast the remedy, and the operator then does what the row says.

- A user's token: he makes a device, a hook and a webhook, and exports her account. `user reset` ends the three, and `user list` shows the export.
- The admin token: he makes a link and a webhook, resets one user, takes another's account by `recover` and gives her name to a user of his
  own, and exports the admin's account. He cannot fetch the secret, list an address, or make the node a sibling of his.
  `admin-token` ends the link, the webhook, the reset's code and the metrics token, and `user list` shows the rest.
- `users.key`: on a node of his own he has all accounts, and can add users to the operator's. He has none of those on her new node.

Promises: P64, P121, P204.
"""

import json
import shutil

from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person, User
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import assume, finish, within

WEBHOOK = "http://127.0.0.1:9/thief"
wrong: list[str] = []


def expect(is_so: object, otherwise: str) -> None:
    if not is_so:
        wrong.append(otherwise)


def shown(node: Node) -> str:
    done = node.cli("user", "list")
    return done.stdout + done.stderr


def users_token(home: Node) -> None:
    ada = Person(home, "ada")
    room = ada.do("create", name="Hers")["room"]
    device = User(home, "ada", ada.do("add_device", name="his")["token"])
    hook = ada.do("add_hook", name="hook", room=room)["path"]
    ada.do("add_webhook", url=WEBHOOK)
    ada.do("export")
    again = User(home, "ada", User(home, "", "none").do("sign_up", code=must(home, "user", "reset", "ada"))["token"])
    expect([it.ask("me")[0] for it in (ada, device)] == [401, 401], "a token outlasts the reset")
    expect(home.call("POST", hook, json.dumps({"text": "hi"}))[0] in (401, 404), "a hook outlasts the reset")
    expect(within(10, lambda: WEBHOOK not in str(again.do("subscriptions"))), "a webhook outlasts the reset")
    expect("ada had an account exported" in shown(home), "her export is not shown")


def admin_token(home: Node, his: Node) -> None:
    thief, metrics = Person(home, "admin", home.token), must(home, "metrics-token")
    secret = make_siblings(his).read_text()
    for path, fields in ("/v1/siblings-secret", {}), ("/v1/siblings", {"secret": secret}):
        expect(home.call("POST", path, json.dumps({"url": his.api, **fields}))[0] == 403, f"{path} serves a token")
    Person(home, "bob"), Person(home, "kim")
    codes = [thief.do("sign_up_link")["code"], home.call("POST", "/v1/users/bob/reset")[1]["code"]]
    thief.do("add_webhook", url=WEBHOOK)
    thief.do("export")
    assume(home.call("DELETE", "/v1/users/kim")[0] == 204, "kim was not revoked")
    assume(thief.do("recover", user="kim")["accounts"], "nothing was recovered")
    User(home, "kim")

    done = home.cli("admin-token")
    expect(done.returncode == 0 and not done.stderr, f"admin-token says {done.stderr}")
    home.token = (home.home / "admin.token").read_text().strip()
    expect(thief.ask("me")[0] == 401, "the admin token outlasts the command")
    expect(home.call("GET", "/metrics", token=metrics)[0] == 401, "the metrics token outlasts it")
    expect(all(User(home, "", "none").ask("sign_up", code=it, name="Eve")[0] == 403 for it in codes), "a link does")
    admin = User(home, "admin", home.token)
    expect(within(10, lambda: WEBHOOK not in str(admin.do("subscriptions"))), "a webhook outlasts the admin token")
    for deed in "bob was reset", "kim, who is revoked, had an account exported", "admin had an account exported":
        expect(deed in shown(home), f"user list lacks: {deed}")
    added = {it["name"]: it.get("added_at", "") for it in json.loads(must(home, "user", "list", "--json"))["users"]}
    expect(added["kim"] > added["bob"] > "", "the list does not show when the second kim was added")


def users_key(net: OperatedNetwork, home: Node) -> None:
    zoe, his = Person(home, "zoe"), net.add(None, "his-second")
    shutil.copy(home.home / "users.key", his.home)
    assume(within(30, his.start().ready), "his node is not ready")
    assume(within(30, lambda: "zoe" in shown(his)), "users.key opens nothing")
    token = User(his, "", "none").do("sign_up", code=must(his, "user", "reset", "zoe"))["token"]
    expect(User(his, "zoe", token).do("me")["account"] == zoe.id, "users.key gives no account")
    eve = User(his, "eve")
    home.restart()
    expect(within(30, lambda: through(home, eve).ask("me")[0] == 200), "users.key adds no user")
    new = relay(net, "new")
    Person(new, "later")
    his.restart()
    assume(within(30, lambda: eve.ask("me")[0] == 200), "his node did not come back")
    expect("later" not in shown(his) and through(new, eve).ask("me")[0] == 401, "he reaches the new node")


with OperatedNetwork() as network:
    network.stores()
    own = relay(network, "home")
    users_token(own)
    admin_token(own, relay(network, "his"))
    users_key(network, own)
    finish(not wrong, f"the manual is wrong: {wrong}" if wrong else "each row holds")
