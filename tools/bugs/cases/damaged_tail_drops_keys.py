"""If accounts.db is damaged, the log says so, rooms get 503, and the node leaves it as it is (operating.md, Backups).

The file is copied while the node runs, after the last account was confirmed. The copy's last
4 KiB then turn to zeros, and it is restored. With --control the copy stays sound."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = net.node("home")
    assume(within(30, home.ready), "the node did not start")
    file = home.home / "accounts.db"
    accounts: dict[User, str] = {}

    def add(count: int) -> None:
        for _ in range(count):
            user = User(home, f"user{len(accounts)}")
            accounts[user] = user.do("me")["account"]

    add(500)
    time.sleep(3)
    home.stop()
    assume(within(30, home.start().ready), "the node did not come back")
    time.sleep(3)
    add(10)
    copy = file.read_bytes()
    home.stop()
    if not CONTROL:
        copy = copy[:-4096] + bytes(4096)
    file.write_bytes(copy)
    logged = len(home.log())
    assume(within(30, home.start().ready), "the node did not come back")
    answers = [(user.ask("me"), account) for user, account in accounts.items()]
    strangers = sum(status == 200 and me["account"] != account for (status, me), account in answers)
    print(
        f"{sum(it[0][0] == 503 for it in answers)} get 503; the log names the file: {'accounts.db' in home.log()[logged:]};",
        f"it is left as it was: {file.read_bytes() == copy}",
    )
finish(not strangers, f"{strangers} users silently got a new account")
