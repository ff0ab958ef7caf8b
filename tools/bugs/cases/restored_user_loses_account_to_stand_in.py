"""A user who was only missing from users.json is served again once they are back.

Bob has signed up. users.json is lost, and the operator adds him again, as the manual says. Then the backup of users.json turns up, and is
restored. Bob's first token works, but has a new, empty account.

With --revoked Bob was added by the operator, who revokes the stand-in before the restore. With --control nobody is added meanwhile.
"""

import sys

from founded import network, ready
from harness import ledgerpost
from leads_net import CONTROL, Person, finish, start

with network() as net:
    store, _, _, home = start(net, 3, 1)
    ada, admin, users = Person(store, "ada"), Person(home, "admin", home.token), home.home / "users.json"
    if "--revoked" in sys.argv:
        bob = Person(home, "bob")
    else:
        made = admin.do("sign_up", code=admin.do("sign_up_link")["code"], name="bob")
        bob = Person(home, made["user"], made["token"])
    ada.room("Garden", bob)

    def restart(change):
        home.stop()
        change()
        home.start()
        ready(home)
        ledgerpost("user", "confirm", "--config", home.config)
        admin.do("me")

    backup = users.with_name("backup.json")
    restart(lambda: users.rename(backup))
    if not CONTROL:
        Person(home, bob.name)
        if "--revoked" in sys.argv:
            home.call("DELETE", f"/v1/users/{bob.name}")
    restart(lambda: backup.rename(users))
    me = bob.do("me")
    finish(
        me["account"] == bob.id,
        f"{bob.name} has his account: {me['account'] == bob.id}, and is in {len(me['rooms'])} of 1 rooms",
    )
