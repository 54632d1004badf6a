"""What the machines themselves allow: a fixed computation, and plain TCP between them.

    python3 probe.py COORDINATOR_HOST OWN_HOST

runs once before each worker and needs only the standard library. `gather` starts all of them
together, and returns their figures and their parts of the generator's totals. On a machine that
many of the others cannot reach, or that comes too late, it exits with 3, and no worker is started.
"""

import asyncio
import contextlib
import json
import math
import os
import random
import sys
import time
import zlib
from collections import Counter

#: The example `totals` on this machine, if it has one.
TOTALS_PROGRAM = os.environ.get("TOTALS_PROGRAM", "")
#: Opening a million links at once may itself break the network that is to be measured.
MOST_PEERS = 64

_HEAD_PORT, _PEER_PORT = 7101, 7102
_PIECE = bytes(256 << 10)
_PULLING_AT_ONCE = 32
_CONNECT_SECONDS, _PULL_SECONDS, _TOTALS_SECONDS, _ANSWER_SECONDS = 10, 5, 40, 4
#: The coordinator's machine works out the totals of the slowest machines, rather than wait.
_AWAITED_TOTALS_SHARE = 0.97
#: A machine is left out if this share more of its links fail than of the usual one's.
_BROKEN_SHARE = 0.25
_MOST_LEFT_OUT_SHARE = 0.08
_LEFT_OUT = 3
_SECONDS_FOR_MOST, _SECONDS_FOR_THE_LAST = 90, 15
_LONGEST_WAIT_SECONDS = 600
_LONGEST_LINE = 1 << 20

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def _say(link: Link, message: object) -> None:
    link[1].write(json.dumps(message).encode() + b"\n")
    await link[1].drain()


async def _hear(link: Link) -> object:
    return json.loads(await link[0].readline())


async def gather(count: int, may_lack: int, tables: tuple[float, int] | None) -> list[dict]:
    """`tables` is the scale and the seed, if their totals are wanted.

    Every wait has a limit, and the figures of a machine that drops out stay incomplete. The parts
    of the totals are numbered in the order of the machines that are not left out.
    """
    links: dict[str, Link] = {}
    figures: dict[str, dict] = {}

    async def greet(*link) -> None:
        first = await _hear(link)
        links[first["host"]], figures[first["host"]] = link, first

    async def ask(host: str, question: object) -> None:
        with contextlib.suppress(OSError, ValueError):
            await _say(links[host], question)
            figures[host] |= await _hear(links[host])

    async def ask_all(questions: dict[str, object], seconds: float, share: float = 1) -> None:
        asked = [asyncio.create_task(ask(*it)) for it in questions.items()]
        answers = asyncio.as_completed(asked, timeout=seconds + _ANSWER_SECONDS)
        with contextlib.suppress(TimeoutError):
            for _ in range(math.ceil(share * len(asked))):
                await next(answers)
        for task in asked:
            task.cancel()
        await asyncio.gather(*asked, return_exceptions=True)

    server = await asyncio.start_server(greet, "0.0.0.0", _HEAD_PORT, backlog=count)
    for wanted, seconds in ((count - may_lack, _SECONDS_FOR_MOST), (count, _SECONDS_FOR_THE_LAST)):
        ends_at = time.monotonic() + seconds
        while len(links) < wanted and time.monotonic() < ends_at:
            await asyncio.sleep(0.1)
    server.close()
    hosts = list(links)
    offsets = random.sample(range(1, len(hosts)), min(MOST_PEERS, len(hosts) - 1))
    peers = {it: [hosts[at - offset] for offset in offsets] for at, it in enumerate(hosts)}
    await ask_all(peers, _CONNECT_SECONDS)
    left_out = _cut_off([figures[host] for host in hosts], len(offsets))
    for host in left_out:
        figures[host]["left_out"] = True
    await ask_all(dict.fromkeys(hosts, left_out), _PULL_SECONDS)
    if tables:
        sound = [host for host in hosts if host not in left_out]
        parts = {host: [*tables, number, len(sound)] for number, host in enumerate(sound)}
        await ask_all(parts, _TOTALS_SECONDS, _AWAITED_TOTALS_SHARE)
    for _, writer in links.values():
        writer.close()
    return [figures[host] for host in hosts]


def _cut_off(machines: list[dict], peers: int) -> list[str]:
    broken = Counter({it["host"]: len(it.get("unreached", range(peers))) for it in machines})
    broken.update(peer for it in machines for peer in it.get("unreached", ()))
    worst = broken.most_common()
    allowed = worst[len(worst) // 2][1] + 2 * _BROKEN_SHARE * peers
    most = math.ceil(_MOST_LEFT_OUT_SHARE * len(machines))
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
    async def connect(peer: str) -> None:
        with contextlib.suppress(OSError):
            link = asyncio.open_connection(peer, _PEER_PORT, limit=len(_PIECE))
            links[peer] = await asyncio.wait_for(link, _CONNECT_SECONDS)

    began = time.perf_counter()
    await asyncio.gather(*map(connect, peers))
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


async def _send_totals(head: Link, scale: float, seed: int, part: int, parts: int) -> None:
    arguments = map(str, (float(scale), int(seed), int(part), int(parts)))
    process = await asyncio.create_subprocess_exec(
        TOTALS_PROGRAM, *arguments, stdout=asyncio.subprocess.PIPE
    )
    try:
        lines, _ = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        await process.wait()
        raise
    await _say(head, {"totals": lines.decode() if process.returncode == 0 else None})


async def take_part(coordinator: str, host: str) -> int:
    first = {"host": host, "cores": os.cpu_count(), "compute_seconds": _compute()}
    await asyncio.start_server(_serve, "0.0.0.0", _PEER_PORT, backlog=4096)
    head, links = None, {}
    while head is None:
        with contextlib.suppress(OSError):
            link = asyncio.open_connection(coordinator, _HEAD_PORT, limit=_LONGEST_LINE)
            head = await asyncio.wait_for(link, _CONNECT_SECONDS)
        await asyncio.sleep(0 if head else 1)
    await _say(head, first)
    await _say(head, await _connect(await _hear(head), links))
    left_out = await _hear(head)
    if host in left_out:
        return _LEFT_OUT
    rate = await _pull([link for peer, link in links.items() if peer not in left_out])
    await _say(head, {"megabytes_a_second": rate})
    if part := await head[0].readline():
        sending = asyncio.create_task(_send_totals(head, *json.loads(part)))
        await head[0].read()
        sending.cancel()
        await asyncio.wait([sending])
    return 0


if __name__ == "__main__":
    try:
        sys.exit(asyncio.run(asyncio.wait_for(take_part(*sys.argv[1:]), _LONGEST_WAIT_SECONDS)))
    except TimeoutError:
        # A worker that joined now would have files moved to it in the middle of a timed step.
        sys.exit(_LEFT_OUT)
