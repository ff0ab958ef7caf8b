"""The programs in docs/clients.md, as they are written."""

import os
import re
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from ledgerpost import Client

from .cluster import CHECKOUT, eventually, relay, store
from .test_rooms import TwoPeople

PAGE = (CHECKOUT / "docs/clients.md").read_text()


class Examples(TwoPeople):
    def setUp(self) -> None:
        super().setUp()
        self.folder = Path(self.enterContext(TemporaryDirectory()))
        for code in re.findall(r"^```python\n(.*?)^```", PAGE, re.MULTILINE | re.DOTALL):
            (self.folder / re.findall(r"\w+\.py", code)[0]).write_text(code)

    def start(self, *arguments: str) -> subprocess.Popen[str]:
        environment = {**os.environ, "LEDGERPOST_API": relay.api, "LEDGERPOST_TOKEN": relay.add_user()}
        command = [sys.executable, "-u", *arguments]
        program = subprocess.Popen(command, cwd=self.folder, env=environment, stdout=subprocess.PIPE, text=True)
        self.enterContext(program)
        self.addCleanup(program.kill)
        return program

    def test_the_examples_pass_strict_type_checks(self) -> None:
        self.assertEqual(subprocess.call([sys.executable, "-m", "mypy", "--strict", "."], cwd=self.folder), 0)

    def test_the_bot_of_a_topic_answers_ping(self) -> None:
        self.start("topic_bot.py")
        with Client(store.api, store.token) as client:

            def ping() -> list[str | None]:
                client.publish("lobby", "ping")
                return [it.text for it in client.history("lobby").messages]

            eventually(lambda: "pong" in ping())

    def test_the_bot_of_a_room_answers_ping(self) -> None:
        self.start("room_bot.py", self.ada.link(self.room))
        eventually(lambda: self.bob.send(self.room, "ping") and "pong" in self.shown(self.bob))
