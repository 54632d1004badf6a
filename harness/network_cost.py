"""Makes the test bed's workers pay for their traffic with processor time.

On rented machines the network is a tunnel that runs on the worker's own core, and a byte costs more
when the worker talks to many peers. On a bridge a byte costs next to nothing. So a thread meters
each worker's bytes and peers, and takes their cost out of its next share of the processor.
The measurements behind the defaults are in journal/false-alarms.md.
"""

import collections
import contextlib
import json
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from harness.namespaces import run

_TICK_SECONDS = 0.5
#: Two workers are peers for this long after one has sent the other a large packet.
_PEER_SECONDS = 5
#: A worker in debt keeps this much of its share, or it would be taken for a silent one.
_LEAST_LEFT = 0.3

#: A pair is counted when it enters `recent`, so once in each timeout for as long as it talks.
_METER = """
table bridge traffic {
    set recent {
        type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout SECONDSs; size 1000000;
    }
    set met { type ipv4_addr; flags dynamic; size 65535; }
    chain new_pair {
        add @recent { ip saddr . ip daddr } add @met { ip saddr counter }
        add @recent { ip daddr . ip saddr } add @met { ip daddr counter }
    }
    chain forward {
        type filter hook forward priority 1
        meta length > 1000 ip saddr . ip daddr != @recent jump new_pair
    }
}
""".replace("SECONDS", str(_PEER_SECONDS))


class Payer(Protocol):
    address: str
    #: Its device on the bridge.
    port: str
    #: Its cap in cores, if it has one.
    share: float | None

    def withhold(self, part: float) -> None: ...


@dataclass(frozen=True)
class Tariff:
    #: Of a core, for each byte sent or received by a worker with few peers.
    nanoseconds_a_byte: float
    #: With so many peers a byte costs twice as much.
    doubling_peers: float

    def seconds(self, moved_bytes: int, peers: int) -> float:
        return moved_bytes * self.nanoseconds_a_byte * 1e-9 * (1 + peers / self.doubling_peers)


class Account:
    """What one worker owes, in seconds of a core."""

    def __init__(self, tariff: Tariff) -> None:
        self._tariff, self._owed, self._moved_bytes = tariff, 0.0, 0
        self._met = collections.deque([0], maxlen=round(_PEER_SECONDS / _TICK_SECONDS) + 1)

    def settle(self, moved_bytes: int, met: int, allowance: float) -> float:
        """Takes the meter's running totals. Returns the part of `allowance` to withhold."""
        self._met.append(met)
        self._owed += self._tariff.seconds(moved_bytes - self._moved_bytes, met - self._met[0])
        self._moved_bytes = moved_bytes
        if not allowance:
            self._owed = 0
            return 0
        paid = min(self._owed, allowance * (1 - _LEAST_LEFT))
        self._owed -= paid
        return paid / allowance


@contextlib.contextmanager
def charged(payers: Sequence[Payer], tariff: Tariff) -> Iterator[None]:
    """The calling thread must be in the bridge's namespace. A failure of the meter is raised."""
    run(["nft", "-f", "-"], _METER)
    accounts, done = [Account(tariff) for _ in payers], threading.Event()

    def charge() -> None:
        last = time.monotonic()
        while not done.wait(_TICK_SECONDS):
            moved, met, now = _bytes_by_device(), _meetings_by_address(), time.monotonic()
            for payer, account in zip(payers, accounts, strict=True):
                allowance = (payer.share or 0) * (now - last)
                part = account.settle(moved[payer.port], met.get(payer.address, 0), allowance)
                payer.withhold(part)
            last = now

    with ThreadPoolExecutor(1) as pool:
        charging = pool.submit(charge)
        try:
            yield
        finally:
            done.set()
        charging.result()


def _bytes_by_device() -> dict[str, int]:
    """Sent and received together."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    devices = [line.replace(":", " ").split() for line in lines]
    return {fields[0]: int(fields[1]) + int(fields[9]) for fields in devices}


def _meetings_by_address() -> dict[str, int]:
    listed = json.loads(run(["nft", "--json", "list", "set", "bridge", "traffic", "met"]))
    elements = [it["elem"] for it in listed["nftables"][-1]["set"].get("elem", [])]
    return {element["val"]: element["counter"]["packets"] for element in elements}
