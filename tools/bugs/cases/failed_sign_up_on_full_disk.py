"""A sign-up link works once (rooms.md, Accounts), so a sign-up that failed and gave no token must leave it usable.

A relay's folder is a small tmpfs. It has 0 to 16 KiB free, and people sign up until one gets 503. Room is then freed,
and the same link is tried again.

--control: the disk is not filled.
"""

from ..drivers.disks import fill_up, small_disk
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import sh
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within

need_own_namespaces()
with Network() as net:
    *_, relay = net.start(3, 1)
    relay.stop()
    sh(f"cp -a {relay.home} {net.folder}/copy")
    small_disk(relay.home, "16m")
    try:
        sh(f"cp -a {net.folder}/copy/. {relay.home}")
        relay.start()
        need(within(30, relay.ready), "set-up: the relay did not come back")
        Person(relay, "ada").room("Garden")
        admin, retries = Person(relay, "admin", relay.token), []
        for free in (0, 8, 16):
            codes = [admin.do("sign_up_link")["code"] for _ in range(60)]
            ballast = None if CONTROL else fill_up(relay.home, free << 10)
            code = next((it for it in codes if admin.ask("sign_up", code=it, name="Grace")[0] == 503), None)
            if ballast:
                ballast.unlink()
            if code:
                retries.append(admin.insist("sign_up", code=code, name="Grace")[0])
                print(f"{free} KiB free: 503, and then {retries[-1]}")
    finally:
        relay.kill()
        sh(f"umount {relay.home}")
    need(CONTROL or retries, "set-up: no sign-up failed")
    used_up = sum(it != 200 for it in retries)
    finish(not used_up, f"{used_up} of {len(retries)} links were used up and gave no token")
