"""A user who is added again has their rooms "unless they had been revoked": a revoked user's namesake may be another person.

users.json is lost, and the operator adds Bob again. Before he has made a call of rooms, the operator revokes him. Later another person is added
as "bob". She gets the first Bob's account, and reads his private room. With --control he makes one call before he is revoked.
"""

from founded import network, ready, user
from harness import need
from leads_net import CONTROL, Person, finish, start

with network() as net:
    store, _, _, home = start(net, 3, 1)
    ada, bob = Person(store, "ada"), Person(home, "bob")
    room = ada.room("Garden", bob)
    ada.do("send", room=room, text="for Bob only")
    home.stop()
    (home.home / "users.json").unlink()
    home.start()
    ready(home)
    again = user(home, "bob")
    if CONTROL:
        Person(home, "bob", again.token)
    code, answer = home.call("DELETE", "/v1/users/bob")
    need(code in (200, 202, 204), f"set-up: the revocation got {code} {answer}")
    other = Person(home, "bob")
    texts = [it["text"] for it in other.insist("messages", room=room)[1].get("messages", [])]
    finish(other.id != bob.id, f"the revoked user's namesake has his account: {other.id == bob.id}, and reads {texts}")
