"""Real partitions: nftables drops the packets from one node to another, and says nothing.

The cluster runs in a network namespace of its own, so the machine's firewall is never touched.
All nodes share its loopback address. Each runs under its own group id, and a connection is marked
with the group that opened it, so the mark names one end and the port the other.
"""

import contextlib
import os
import random
import shutil
import subprocess
from collections.abc import Iterable, Iterator

import pytest

from harness.cluster import Cluster, Node
from harness.namespaces import run

_FIRST_GROUP = 61000


def obstacle() -> str | None:
    """Why this user cannot make partitions on this machine, if so."""
    if missing := [tool for tool in ("nft", "ip", "unshare") if not shutil.which(tool)]:
        return f"{' and '.join(missing)} must be installed"
    try:
        run(["unshare", "--net", "nft", "add", "table", "ip", "trial"], group=_FIRST_GROUP)
    except (PermissionError, subprocess.CalledProcessError):
        return "this user may not make a network namespace and set its firewall"
    return None


def is_available() -> bool:
    """A check that did not run is no pass, so only `PIVOTWELL_TEST_NETWORK=skip` makes it false."""
    why_not = obstacle()
    # Skipping is off by default, since it would hide that no partition was tested. It lets the rest
    # run, and the time that it saves was not measured. Turn it on only on a machine without root or
    # `nft`. See journal/suspicions/suite.md.
    if why_not and os.environ.get("PIVOTWELL_TEST_NETWORK") != "skip":
        raise RuntimeError(
            f"partitions cannot be made: {why_not}. PIVOTWELL_TEST_NETWORK=skip leaves them out."
        )
    return not why_not


def require() -> None:
    """For a test that cuts links, or makes a network of its own."""
    if not is_available():
        pytest.skip(f"partitions cannot be made: {obstacle()}")


def tell_apart(cluster: Cluster) -> None:
    """Marks each node's connections with its group. Call it only inside `namespaces.private`."""
    marks = [
        f"ct mark 0 meta skgid {group} ct direction original ct mark set {group}"
        for group in range(_FIRST_GROUP, _FIRST_GROUP + len(cluster.nodes))
    ]
    _add_table("marks", "output", marks)
    give_groups(cluster)


def give_groups(cluster: Cluster) -> None:
    """Restarts each node under a group of its own."""
    for number, node in enumerate(cluster.nodes):
        node.group = _FIRST_GROUP + number
        cluster.restart(node)


@contextlib.contextmanager
def cut(links: Iterable[tuple[Node, Node]]) -> Iterator[None]:
    """Drops all that the first node of each pair sends to the second, on anyone's connection."""
    rules = [
        f"ct mark {opener.group} meta l4proto tcp ct original proto-dst {_port(listener)} "
        f"ct direction {direction} drop"
        for sender, receiver in links
        for opener, listener, direction in [
            (sender, receiver, "original"),
            (receiver, sender, "reply"),
        ]
    ]
    with _dropping(rules):
        yield


@contextlib.contextmanager
def parted(some: list[Node], others: list[Node]) -> Iterator[None]:
    """Drops all that a node of either group sends on its connections to the other.

    A reply stops as soon as it needs an acknowledgement. This needs only `give_groups`, and tracks
    no connection: hundreds of workers can fill the kernel's table, which then drops packets too.
    A socket that has been closed has no group, so what it has yet to send gets through. Use `cut`
    where nothing may.
    """
    table, doom = f"parted_{os.urandom(4).hex()}", random.randrange(1, 2**31)
    marks = [
        f"meta skgid {{ {', '.join(str(it.group) for it in openers)} }} "
        f"tcp dport {{ {', '.join(map(_port, listeners))} }} meta mark set {doom}"
        for openers, listeners in [(some, others), (others, some)]
    ]
    _add_table(table, "output", marks)
    try:
        with _dropping([f"meta mark {doom} drop"]):
            yield
    finally:
        run(["nft", "delete", "table", "ip", table])


def cut_from_port(node: Node, port: int) -> contextlib.AbstractContextManager:
    """Drops all packets of the node's connections to a server that is no node."""
    return _dropping([f"ct mark {node.group} meta l4proto tcp ct original proto-dst {port} drop"])


def port_closed(node: Node) -> contextlib.AbstractContextManager:
    """Drops all calls to the node. Its own calls go through."""
    return _dropping([f"tcp dport {_port(node)} drop"])


def isolated(node: Node) -> contextlib.AbstractContextManager:
    """Drops all that the node sends or is sent, by clients too."""
    ports = ", ".join(it.rpartition(":")[2] for it in [node.address, *node.doors.values()])
    inward = f"meta l4proto tcp ct original proto-dst {{ {ports} }} drop"
    return _dropping([f"ct mark {node.group} drop", inward])


@contextlib.contextmanager
def _dropping(rules: list[str]) -> Iterator[None]:
    table = f"cut_{os.urandom(4).hex()}"
    # They are dropped on arrival, as a sender would be told of a drop on its own side.
    _add_table(table, "input", rules)
    try:
        yield
    finally:
        run(["nft", "delete", "table", "ip", table])


def _add_table(name: str, hook: str, rules: list[str]) -> None:
    chain = "\n".join([f"type filter hook {hook} priority 0", *rules])
    run(["nft", "-f", "-"], f"table ip {name} {{\nchain rules {{\n{chain}\n}}\n}}\n")


def _port(node: Node) -> str:
    return node.address.rpartition(":")[2]
