"""A power cut takes back an acknowledged read mark, and what was read is unread again. No file is lost.

Bob marks Ada's message as read as soon as it comes, as a chat client does. Two seconds later his node loses power. A change that comes within
250 ms of the last sync of `rooms.db` is not synced, and on a quiet node nothing syncs it later. The power cut is that of volatile.c, which takes
what was not synced. Needs `cc`.

--control: he marks the message a second after it comes, and the power fails in the same way.
"""

import sys

from net import main, network, orjson, sleep

TRIALS = 5


async def person(node, name):
    token = (await node.call("POST", "/v1/users", orjson.dumps({"name": name})))[1]["token"]

    async def do(call, **fields):
        for _ in range(100):
            status, answer, _ = await node.call(
                "POST", f"/v1/chat/{call}", orjson.dumps(fields), {"Authorization": f"Bearer {token}"}
            )
            if status not in (0, 429, 503):
                break
            await sleep(0.3)
        assert status == 200, f"set-up: {name}'s {call} got {status} {answer}"
        return answer

    return do


async def run():
    async with network(["store"] * 4 + ["relay"], volatile=True) as net:
        home = net.nodes[-1]
        ada, bob = await person(net.nodes[0], "ada"), await person(home, "bob")
        room = (await ada("create", name="garden", kind="public"))["room"]
        await bob("join", link=(await ada("link", room=room))["link"])
        back = 0
        for trial in range(TRIALS):
            await bob("messages", room=room)
            await sleep(2)
            sent = await ada("send", room=room, text=f"hello {trial}")
            await sleep(1 if "--control" in sys.argv else 0.05)
            marked = await bob("mark_read", room=room, message=sent["id"])
            assert marked["unread"] == 0, "set-up: the mark was not taken"
            await sleep(2)
            await home.kill(power=True)
            home.start()
            await bob("messages", room=room)
            (now,) = (await bob("me"))["rooms"]
            back += now["read"] < marked["read"] and now["unread"] > 0
    print(f"{back} of {TRIALS} acknowledged read marks went back after a power cut")
    return int(back > 0)


main(run())
