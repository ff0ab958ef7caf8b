"""A stand-in for a user whose files were mislaid gets nothing of hers, and costs her nothing.

Grace, whom the operator added, and Bob, who signed up, each have a room. `users.db` and `users.key` are mislaid, and the operator
confirms and adds users of their names. He revokes Grace's stand-in, and adds yet another. Then he puts the files back, with the
`accounts.db` of their time. Later `users.db` is lost. With --control he puts back only the users' files."""

import shutil

from ..drivers.backups import mislay_users, put_users_back, readmit
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    admin = User(relay, "admin", relay.token)
    made = admin.do("sign_up", code=admin.do("sign_up_link")["code"], name="bob")
    people = [User(relay, "grace"), User(relay, made["user"], made["token"])]
    for it in people:
        it.do("create", name="Own")
    accounts = [it.caught_up()["account"] for it in people]
    assume(relay.cli("backup", net.folder / "backup").returncode == 0, "no backup")
    shutil.copy(net.folder / "backup/accounts.db", net.folder)

    mislay_users(relay)
    stand_ins = [User(relay, it.name).caught_up()["account"] for it in people]
    assume(relay.cli("user", "revoke", "grace").returncode == 0, "the stand-in was not revoked")
    stand_ins.append(User(relay, "grace").caught_up()["account"])
    faults = ["a namesake has an account"] * bool(set(stand_ins) & set(accounts))

    def check(when: str) -> None:
        for it, account in zip(people, accounts):
            me = it.caught_up()
            faults.extend([f"{it.name} {when}"] * ((me["account"], len(me["rooms"])) != (account, 1)))

    put_users_back(relay, *([] if CONTROL else ["accounts.db"]))
    check("after the restore")
    relay.stop()
    (relay.home / "users.db").unlink()
    readmit(relay)
    check("after the later loss")
    finish(not faults, f"strangers to their rooms: {faults}")
