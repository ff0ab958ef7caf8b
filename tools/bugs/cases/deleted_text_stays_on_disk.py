"""What its author has deleted must leave the disks of the room's nodes: its text, its edits, its words and a file's name.

Bob's node has the messages before they are deleted. Cy joins afterwards. --control: other words are sent.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, slept, within

WORDS = ["aardvark", "marmalade", "zeppelin"]

with Network() as net:
    nodes = net.start(3)
    ada, bob, cy = (Person(node, name) for node, name in zip(nodes, ["ada", "bob", "cy"], strict=True))
    room = ada.room("Garden", bob)
    first, second, name = "abc" if CONTROL else WORDS
    text = ada.do("send", room=room, text=first)["id"]
    ada.do("edit", room=room, message=text, text=second)
    piece = ada.do("upload", room=room, size=3, data="YWJj")["piece"]
    file = ada.do("send_file", room=room, name=name, pieces=[piece])["id"]
    need(within(20, lambda: len(bob.messages(room)) == 2), "set-up: the messages did not come")
    for message in (text, file):
        ada.do("delete", room=room, message=message)
    ada.do("send", room=room, text="kept")
    cy.do("join", link=ada.do("link", room=room)["link"])
    for person in (bob, cy):
        need(within(20, lambda: [it["text"] for it in person.messages(room)] == ["kept"]), "set-up: it is still shown")

    def found() -> list[str]:
        contents = b"".join(it.read_bytes() for node in nodes for it in node.data.glob("rooms.db*"))
        # The index leaves out what a word shares with the one before it.
        return [word for word in WORDS if word[1:].encode() in contents]

    within(20, lambda: slept(1) and not found())
    finish(not found(), f"the disks still have {found()}")
