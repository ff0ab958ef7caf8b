"""People who use rooms, and machines whose clocks can be set."""

import json
import os
import queue
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from harness import Node, need, within

CONTROL = "--control" in sys.argv
DAY = 86_400

# Adds the seconds in the file $SKEW_FILE to the wall clock, and to the kernel's stamps on packets.
SKEW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
static volatile int64_t *off;
static int (*clk)(clockid_t, struct timespec *);
static int (*many)(int, struct mmsghdr *, unsigned, int, struct timespec *);
__attribute__((constructor)) static void init(void) {
    clk = dlsym(RTLD_NEXT, "clock_gettime"), many = dlsym(RTLD_NEXT, "recvmmsg");
    int file = open(getenv("SKEW_FILE"), O_RDONLY);
    if (file >= 0) off = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
}
int clock_gettime(clockid_t c, struct timespec *t) {
    if (!clk) init();
    int r = clk(c, t);
    if (!r && off && (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE)) t->tv_sec += *off;
    return r;
}
int recvmmsg(int s, struct mmsghdr *v, unsigned n, int flags, struct timespec *t) {
    int got = many(s, v, n, flags, t);
    for (int i = 0; off && i < got; i++)
        for (struct cmsghdr *c = CMSG_FIRSTHDR(&v[i].msg_hdr); c; c = CMSG_NXTHDR(&v[i].msg_hdr, c))
            if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPNS) *(time_t *)CMSG_DATA(c) += *off;
    return got;
}
"""


def library(path, source):
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-o", path, "-", "-ldl", "-lm"],
        input=source,
        text=True,
        check=True,
    )
    return str(path)


class Clock:
    """The wall clock of the nodes that are started with its `env`."""

    def __init__(self, folder, name="clock"):
        self.file = Path(folder) / name
        self.file.write_bytes(bytes(8))
        self.env = {"LD_PRELOAD": library(f"{self.file}.so", SKEW), "SKEW_FILE": str(self.file)}

    def set(self, seconds):
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", seconds))


def start(node, env=None):
    with patch.dict(os.environ, env or {}):
        node.start()


def stop(node):
    node.child.terminate()
    node.child.wait()


def restart(node, env=None):
    node.kill()
    start(node, env)
    need(within(30, node.ready), "set-up: the node did not come back")


def copy(net, node, name):
    """The stopped node's folder as a backup has it, on another machine that takes over its address."""
    old, home = Path(node.config).parent, net.folder / name
    shutil.copytree(old, home)
    twin = Node({**node.__dict__, "config": str(home / "node.toml"), "data": str(home / "data")})
    need(str(old) not in Path(twin.config).read_text(), "set-up: the config names its own folder")
    twin.child = node.child
    net.nodes.append(twin)
    return twin


class Person:
    def __init__(self, node, name):
        status, made = node.call("POST", "/v1/users", json.dumps({"name": name, "rate": 100_000}))
        need(status == 201, f"set-up: no user: {status} {made}")
        self.node, self.link = node, Node({"api": node.api, "token": made["token"]})
        self.id = self.do("me")["account"]

    def ask(self, call, **fields):
        """(status, JSON) of one try."""
        return self.link.call("POST", f"/v1/chat/{call}", json.dumps(fields), timeout=20)

    def retry(self, call, **fields):
        """The first answer in 30 s that does not call for a retry."""
        deadline = time.monotonic() + 30
        while (answer := self.ask(call, **fields))[0] in (0, 429, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        return answer

    def do(self, call, **fields):
        status, answer = self.retry(call, **fields)
        need(status == 200, f"set-up: {call} got {status} {answer}")
        return answer

    def texts(self, room):
        return [message["text"] for message in self.do("messages", room=room, limit=500)["messages"]]

    def invitation(self, room):
        find = lambda: [it["id"] for it in self.do("me")["invitations"] if it["room"] == room]
        need(within(20, find), "set-up: the invitation did not come")
        return find()[0]


class Irc:
    """A connection whose `lines` fill with all that the node sends."""

    def __init__(self, node, token, user="x"):
        host, port = node.irc.rsplit(":", 1)
        self.link, self.lines, self.pongs = socket.create_connection((host, int(port))), [], queue.Queue()
        threading.Thread(target=self.read, daemon=True).start()
        caps = "batch message-tags server-time draft/chathistory standard-replies"
        self.ask(f"CAP REQ :{caps}\r\nPASS {token}\r\nNICK x\r\nUSER {user} 0 * :x\r\nCAP END")

    def read(self):
        with suppress(OSError):
            for line in self.link.makefile("rb"):
                if b" PONG " in line:
                    self.pongs.put(len(self.lines))
                else:
                    self.lines.append(line.decode().rstrip("\r\n"))

    def ask(self, command):
        """The lines that come before the answer to a PING after the command."""
        first = len(self.lines)
        self.link.sendall(command.encode() + b"\r\nPING :done\r\n")
        return self.lines[first : self.pongs.get(timeout=60)]

    def close(self):
        self.link.shutdown(socket.SHUT_RDWR)
        self.link.close()
