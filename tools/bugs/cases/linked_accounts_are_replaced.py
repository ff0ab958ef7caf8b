"""An accounts.db that cannot be read must give 503 and be left as it is (operating.md, Backups).

It is a symbolic link to another volume, such as an encrypted one, and the node starts once before that is mounted.
With --control the volume is there at each start."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = net.node("home")
    assume(within(30, home.ready), "the node did not start")
    ada = User(home, "ada")
    ada.do("create", name="Garden")
    account = ada.do("me")["account"]
    file, volume, away = home.home / "accounts.db", net.folder / "volume", net.folder / "unmounted"
    home.stop()
    volume.mkdir()
    file.symlink_to(file.rename(volume / file.name))

    def is_stranger(when: str) -> bool:
        assume(within(30, home.start().ready), "the node did not come back")
        time.sleep(2)
        status, me = ada.ask("me")
        home.stop()
        is_other = status == 200 and me["account"] != account
        print(
            f"{when}: {status}, another account: {is_other}, rooms: {len(me.get('rooms', []))}, still a link: {file.is_symlink()}"
        )
        return is_other

    assume(not is_stranger("linked"), "the link is not followed")
    if not CONTROL:
        volume.rename(away)
        is_stranger("volume away")
        away.rename(volume)
    is_lost = is_stranger("volume back")
finish(not is_lost, f"with the volume back, the user {'is a stranger' if is_lost else 'has her account'}")
