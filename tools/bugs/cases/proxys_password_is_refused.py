"""The command line and Python must reach a node behind a proxy that asks for a password in the URL, and never print it.

nginx has `auth_basic`. With `--control` it has none. Needs `nginx`.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.network import free_port
from ..drivers.programs import BINARY, Done
from ..drivers.steps import CONTROL, need

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net, tempfile.TemporaryDirectory() as scratch:
    node, port = net.nodes[0], free_port()
    Path(scratch, "passwords").write_text("guest:{PLAIN}open/sesame\n")
    folders = "".join(f"{it}_temp_path {scratch}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path(scratch, "nginx.conf").write_text(f"""daemon off; master_process off; pid {scratch}/pid; events {{}}
        http {{ access_log off; {folders} server {{ listen 127.0.0.1:{port}; location / {{
            auth_basic {"off" if CONTROL else "chat"}; auth_basic_user_file {scratch}/passwords;
            proxy_pass {node.api}; proxy_http_version 1.1;
            proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection; }} }} }}""")
    nginx = subprocess.Popen(["nginx", "-e", f"{scratch}/errors", "-c", f"{scratch}/nginx.conf"])
    try:
        time.sleep(1)
        need(nginx.poll() is None, "set-up: nginx did not start")
        api = f"http://{'' if CONTROL else 'guest:open%2Fsesame@'}127.0.0.1:{port}"
        env = {**os.environ, "LEDGERPOST_TOKEN": node.token}

        def run(*command: str | Path) -> Done:
            return subprocess.run(command, capture_output=True, text=True, env=env)

        publish = (
            f"import ledgerpost; ledgerpost.Client({api!r}, {node.token!r}, patience=5).publish('general', 'hello')"
        )
        done = [run(BINARY, *it.split(), "--api", api) for it in ("publish general hello", "room me")]
        done.append(run(sys.executable, "-c", publish))
        refused = [run(BINARY, "status", "--api", it) for it in (api + "x", api.replace("sesame", "sesames"))]
    finally:
        nginx.terminate()
        nginx.wait()
print(*(it.stderr for it in done + refused), sep="")
failed, printed = sum(it.returncode != 0 for it in done), sum("sesame" in it.stderr for it in refused)
print(f"{failed} of 3 calls failed, and {printed} errors have the password")
sys.exit(failed + printed > 0)
