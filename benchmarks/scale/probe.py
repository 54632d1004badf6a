"""What the machines themselves allow: a fixed computation, and plain TCP between all of them.

    python3 probe.py COORDINATOR_HOST OWN_HOST

runs once before each worker and needs only the standard library. `gather` starts all of them
together, and returns their figures. On a machine that many of the others cannot reach it exits with
3, and no worker is started there.
"""

import asyncio
import contextlib
import json
import random
import sys
import time
import zlib
from collections import Counter

_HEAD_PORT, _PEER_PORT = 7101, 7102
_PIECE = bytes(256 << 10)
_CONNECTING_AT_ONCE, _PULLING_AT_ONCE = 256, 32
_ONE_CONNECT_SECONDS, _CONNECT_SECONDS, _PULL_SECONDS = 10, 25, 5
#: A machine is left out if this share more of its links fail than of the usual one's.
_BROKEN_SHARE = 0.04
_MOST_LEFT_OUT_SHARE = 0.08
_LEFT_OUT = 3
_SECONDS_FOR_THE_LAST = 8
_LONGEST_WAIT_SECONDS = 600
_LONGEST_LINE = 1 << 20

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def _say(link: Link, message: object) -> None:
    link[1].write(json.dumps(message).encode() + b"\n")
    await link[1].drain()


async def _hear(link: Link) -> object:
    return json.loads(await link[0].readline())


async def gather(count: int, may_lack: int) -> list[dict]:
    """The figures of a machine that drops out stay incomplete."""
    links: dict[str, Link] = {}
    figures: dict[str, dict] = {}

    async def greet(*link) -> None:
        first = await _hear(link)
        links[first["host"]], figures[first["host"]] = link, first

    async def ask(host: str, hosts: list[str]) -> None:
        with contextlib.suppress(OSError, ValueError):
            async with asyncio.timeout(_CONNECT_SECONDS + _PULL_SECONDS):
                await _say(links[host], hosts)
                figures[host] |= await _hear(links[host])

    server = await asyncio.start_server(greet, "0.0.0.0", _HEAD_PORT, backlog=count)
    for wanted, seconds in ((count - may_lack, 180), (count, _SECONDS_FOR_THE_LAST)):
        ends_at = time.monotonic() + seconds
        while len(links) < wanted and time.monotonic() < ends_at:
            await asyncio.sleep(0.1)
    server.close()
    hosts = list(links)
    await asyncio.gather(*(ask(host, hosts) for host in hosts))
    for host in _cut_off([figures[host] for host in hosts]):
        figures[host]["left_out"] = True
    sound = [host for host in hosts if "left_out" not in figures[host]]
    await asyncio.gather(*(ask(host, sound) for host in hosts))
    for _, writer in links.values():
        writer.close()
    return [figures[host] for host in hosts]


def _cut_off(machines: list[dict]) -> list[str]:
    broken = Counter({it["host"]: len(it.get("unreached", machines)) for it in machines})
    broken.update(peer for it in machines for peer in it.get("unreached", ()))
    worst = broken.most_common()
    allowed = worst[len(worst) // 2][1] + 2 * _BROKEN_SHARE * len(machines)
    most = int(_MOST_LEFT_OUT_SHARE * len(machines))
    return [host for host, links in worst[:most] if links > allowed]


def _compute() -> float:
    data = bytes(random.Random(1).choices(range(16), k=1 << 20))
    began = time.perf_counter()
    for _ in range(10):
        zlib.compress(data)
    return round(time.perf_counter() - began, 3)


async def _serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError, asyncio.CancelledError):
        while await reader.read(1):
            writer.write(_PIECE)


async def _connect(peers: list[str], links: dict[str, Link]) -> dict:
    async def connect(waiting) -> None:
        for peer in waiting:
            with contextlib.suppress(OSError):
                link = asyncio.open_connection(peer, _PEER_PORT, limit=len(_PIECE))
                links[peer] = await asyncio.wait_for(link, _ONE_CONNECT_SECONDS)

    began, waiting = time.perf_counter(), iter(peers)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_CONNECT_SECONDS):
            await asyncio.gather(*(connect(waiting) for _ in range(_CONNECTING_AT_ONCE)))
    seconds = round(time.perf_counter() - began, 2)
    return {"connect_seconds": seconds, "unreached": [it for it in peers if it not in links]}


async def _pull(links: list[Link]) -> float:
    """Megabytes a second, in pieces from each in turn."""
    idle, pieces = asyncio.Queue(), 0
    for link in links:
        idle.put_nowait(link)

    async def pull() -> None:
        nonlocal pieces
        with contextlib.suppress(OSError, EOFError):
            while link := await idle.get():
                link[1].write(b"?")
                await link[0].readexactly(len(_PIECE))
                pieces += 1
                idle.put_nowait(link)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_PULL_SECONDS):
            await asyncio.gather(*(pull() for _ in range(_PULLING_AT_ONCE)))
    return round(pieces * len(_PIECE) / _PULL_SECONDS / 1e6, 1)


async def take_part(coordinator: str, host: str) -> int:
    first = {"host": host, "compute_seconds": _compute()}
    await asyncio.start_server(_serve, "0.0.0.0", _PEER_PORT, backlog=4096)
    head, links = None, {}
    while head is None:
        with contextlib.suppress(OSError):
            head = await asyncio.open_connection(coordinator, _HEAD_PORT, limit=_LONGEST_LINE)
        await asyncio.sleep(0 if head else 1)
    await _say(head, first)
    hosts = await _hear(head)
    own = hosts.index(host)
    await _say(head, await _connect(hosts[own + 1 :] + hosts[:own], links))
    sound = set(await _hear(head))
    if host not in sound:
        return _LEFT_OUT
    rate = await _pull([link for peer, link in links.items() if peer in sound])
    await _say(head, {"megabytes_a_second": rate})
    await head[0].read()
    return 0


if __name__ == "__main__":
    sys.exit(asyncio.run(asyncio.wait_for(take_part(*sys.argv[1:]), _LONGEST_WAIT_SECONDS)))
