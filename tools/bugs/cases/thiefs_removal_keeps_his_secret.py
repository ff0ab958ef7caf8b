"""Replacing the admin token must end a secret that was fetched under 0.5.0, though its holder has changed it since.

He fetches the secret from a node of 0.5.0, which is then upgraded. He adds one node of his as a sibling. He gives another the secret
as its `users.key`, so that it is not listed, and through that removes the first. So he makes the next secret himself. The operator
finds only her own node in `sibling list`, and runs `admin-token`, which changes no secret. He then resets Bob, who came afterwards.

Promises: P121, and the manual's table of leaks.
Cause: `Users::end_read` (users/src/users/network.rs) takes any change of the secret for the end of its exposure, whoever made it.

--control: he only keeps the secret on the node that is not listed."""

import json

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person, User
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import listed, must, relay
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    net.program = old_release()
    home, file = relay(net, "home"), net.folder / "kept"
    Person(home, "ada")
    file.write_text(home.call("POST", "/v1/siblings-secret", json.dumps({"url": home.api}))[1]["secret"])
    home.stop()
    home.program = net.program = BINARY
    assume(within(30, home.start().ready), "the node did not come back")

    hidden = net.add(None, "hidden")
    (hidden.home / "users.key").write_text(file.read_text())
    assume(within(30, hidden.start().ready), "his node is not ready")
    if not CONTROL:
        must(shown := relay(net, "shown"), "sibling", "add", file, "--url", shown.api)
        must(hidden, "sibling", "remove", shown.id)
    assume(within(20, lambda: listed(home) == 1), "the operator sees another sibling")

    replaced = home.cli("admin-token")
    say("admin-token:", replaced.returncode, replaced.stderr.strip(), "health:", home.health())
    home.token = (home.home / "admin.token").read_text().strip()
    bob, reset = Person(home, "bob"), hidden.cli("user", "reset", "bob")
    token = User(hidden, "", "none").ask("sign_up", code=reset.stdout.strip(), name="bob")[1].get("token", "none")
    is_bob = User(home, "bob", token).insist("me")[1].get("account") == bob.id
    finish(not is_bob, f"after the remedy, the holder has taken over a later user: {is_bob}")
