"""Programs that use this checkout's TypeScript client. They run in `WEB`."""

import os
from pathlib import Path

from .steps import assume

WEB = Path("web").resolve()
NODE = ["node", "--experimental-websocket", "--no-warnings", "--import", "tsx"]


def typescript_program(folder: Path | str, source: str, *args: str | Path) -> list[str | Path]:
    """Its command. `process.argv[2]` is the client's module, and the `args` follow."""
    assume((WEB / "node_modules/tsx").exists(), "run npm ci in web/")
    (program := Path(folder, "program.mjs")).write_text(source)
    return [*NODE, program, WEB / "src/client/index.ts", *args]


def client_env(api: str, token: str) -> dict[str, str]:
    return {**os.environ, "LEDGERPOST_API": api, "LEDGERPOST_TOKEN": token}
