"""One who has many rooms must be able to add a webhook, though reading them all takes longer than a call may.

Ada has 900 rooms, and her node's round trips take 400 ms. She repeats the call for 30 s. --control: she has 50 rooms.
"""

from http.server import BaseHTTPRequestHandler, HTTPServer

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need, within

server = HTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler)
ALLOW = '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'

with Network() as net:
    *_, home = net.start(3, 1, edit=lambda text: text.replace("[ledger]\n", "[ledger]\nallowances = false\n") + ALLOW)
    ada = Person(home, "ada", rate=100_000)
    each(lambda _: ada.room("Garden", kind="public"), range(50 if CONTROL else 900), 8)
    for node in net.nodes:
        node.stop()
        with open(node.config, "a") as config:
            config.write('rtt = "400ms"\n')
    for node in net.nodes:
        node.start()
    ready(*net.nodes)
    need(within(60, lambda: ada.ask("search", text="x")[1].get("complete")), "set-up: the rooms were not read")
    status, answer = ada.insist("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    finish(status == 200, f"her last try gets {status} {answer.get('message', '')}")
