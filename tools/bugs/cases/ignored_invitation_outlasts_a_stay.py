"""An invitation is spent once its account has come into the room, and one that is listed admits (rooms.md).

Ada invites Bob to a private room. He ignores her, joins by a link, and leaves. Once he stops ignoring her, the old
invitation is listed again, though his leave has ended its grant: `accept` gets 403.
With --control he does not ignore her.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, within

with Network() as net:
    store, *_, relay = net.start(3, 1)
    ada, bob = Person(store, "ada"), Person(relay, "bob")
    room = ada.room("Garden")
    ada.do("invite", room=room, who=bob.id)
    invitation = bob.invitation(room)
    if not CONTROL:
        bob.do("ignore", who=ada.id)
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.do("leave", room=room)
    bob.do("unignore", who=ada.id)
    is_listed = within(5, lambda: bob.do("me")["invitations"])
    status = bob.insist("accept", invitation=invitation)[0]
finish(not is_listed, f"the invitation is {'listed again' if is_listed else 'spent'}, and accept gets {status}")
