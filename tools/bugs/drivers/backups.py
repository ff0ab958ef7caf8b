"""Backups and restores of a node's folder, and of its users' files."""

import shutil
from pathlib import Path

from .node import Node
from .steps import assume, within

USERS = ("users.db", "users.key")


def back_up(node: Node, name: str, data: bool = False) -> Path:
    """Copies the files beside the config of a stopped node, and with `data` its data folder."""
    copy = node.home.with_name(name)
    shutil.copytree(node.home, copy, ignore=lambda folder, _: ["data"] if folder == str(node.home) and not data else [])
    return copy


def restore(node: Node, copy: Path, empty_data: bool = False) -> None:
    """Puts a backup's files over those of a stopped node, and leaves its marks in place."""
    if empty_data or (copy / "data").exists():
        shutil.rmtree(node.data, ignore_errors=True)
    shutil.copytree(copy, node.home, dirs_exist_ok=True)


def confirm(node: Node) -> None:
    assume(within(30, lambda: node.cli("user", "confirm").returncode == 0), "user confirm failed")


def readmit(node: Node) -> None:
    """Starts a stopped node, and confirms its users once it has read the network."""
    assume(within(60, node.start().ready), "the node did not come back")
    confirm(node)
    assume(within(30, lambda: node.call("GET", "/v1/users", token=node.token)[0] == 200), "it admits no token")


def mislay_users(node: Node) -> None:
    """Restarts a node without any of its users' files, which go to the network's folder. Only so can it lack a user."""
    node.stop()
    for name in USERS:
        shutil.move(node.home / name, node.home.parent)
    readmit(node)


def put_users_back(node: Node, *others: str) -> None:
    node.stop()
    for name in USERS + others:
        shutil.copy(node.home.with_name(name), node.home)
    readmit(node)
