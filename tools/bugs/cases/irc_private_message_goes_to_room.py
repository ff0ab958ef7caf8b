"""A private message over IRC goes to a stranger's public room, in place of the user whom it names.

IRC takes any room whose address has a `peer` for the direct room with that account, whatever its kind (`is_channel` and
`follow_peer` in irc/src/rooms/seat.rs), and nothing checks that only direct rooms have one. Eve, on another node, imports
an export with a public room whose `peer` is Bob, and invites Ada, who accepts. Ada's `/msg bob` is then echoed as sent to bob,
but Eve reads it, and Bob gets nothing. Eve needs only the two accounts' ids.

With --control the room's address has no peer.
"""

import os
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from ..drivers.cluster import cluster
from ..drivers.exports import export, room_id
from ..drivers.irc import Irc
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 4 --stores 3") as net:
    ada, bob, eve = Bot(net.relays[0], "ada"), Bot(net.relays[0], "bob"), Bot(net.stores[0], "eve")
    seed = os.urandom(32)
    founder = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
    address = b"\0" + founder + (b"\0" if CONTROL else b"\1" + bytes.fromhex(bob.account)) + os.urandom(32)
    room = room_id(address).hex()
    if eve.ask("import", account=export(eve, seed, [address]))[0] == 400 and not CONTROL:
        print("misdelivered=0 (the import is refused)")
        sys.exit(0)
    eve.do("describe", room=room, name="Garden")
    eve.do("invite", room=room, who=ada.account)

    irc = Irc(ada)
    need(within(10, lambda: ada.do("me")["invitations"]), "set-up: no invitation came")
    time.sleep(1)
    for command in [f"JOIN &garden-{room[:8]}", "PRIVMSG bob :the door code is 4711"]:
        print(">", command, *irc.ask(command), sep="\n  ")
        time.sleep(1)
    time.sleep(5)
    for invitation in bob.do("me")["invitations"]:
        bob.do("accept", invitation=invitation["id"])
    got = {it.name: [text for room in it.do("me")["rooms"] for text in it.texts(room["id"])] for it in (bob, eve)}
    print(got)
    need(got["bob"] or got["eve"], "set-up: nobody got it")
print(f"misdelivered={len(got['eve'])}")
sys.exit(len(got["eve"]) > 0)
