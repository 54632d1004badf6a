"""Tells whether a coordinator has reused prepared plans."""

import re
import urllib.request

from harness.cluster import Node


def plans_reused(coordinator: Node) -> int:
    with urllib.request.urlopen(f"http://{coordinator.doors['http']}/metrics") as page:
        (count,) = re.findall(r"plans_reused_total (\d+)", page.read().decode())
    return int(count)
