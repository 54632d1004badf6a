"""What a gateway adds to a lookup, an insert and an export, and what a coordinator's kill adds."""

import argparse
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, RemoteCluster, wait_until

EXPORT = "COPY t TO STDOUT"


def seconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def export(address: str, rows: int, halfway: Callable[[], object] | None = None) -> None:
    command = ["psql", "-Xq", f"postgresql://analyst@{address}/pivotwell", "-c", EXPORT]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as psql:
        assert psql.stdout
        lines = 0
        while data := psql.stdout.read(1 << 20):
            lines += data.count(b"\n")
            if halfway and lines > rows // 2:
                halfway()
                halfway = None
    assert (psql.returncode, lines) == (0, rows)


def compare(name: str, repeats: int, work: Callable[[str], object]) -> None:
    """Runs `work` directly and through the gateway, in turns."""
    times: dict[str, list[float]] = {"sql": [], "gateway": []}
    for _ in range(repeats):
        for way, own in times.items():
            began = time.perf_counter()
            work(way)
            own.append(1000 * (time.perf_counter() - began))
    for way, own in times.items():
        print(f"{name}, {way}: {statistics.median(own):.2f} ms ({min(own):.2f} to {max(own):.2f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    rows = parser.parse_args().rows
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), workers=2, slots=3, coordinators=2, gateways=1) as cluster,
    ):
        by = {way: RemoteCluster(cluster.addresses[way]).connect() for way in ["sql", "gateway"]}
        source = f"SELECT n, n % 97 AS k, md5(n::text) AS x FROM generate_series(1, {rows}) g(n)"
        by["sql"].execute(f"CREATE TABLE t AS {source}; CREATE TABLE log (n bigint)")

        def look_up(way: str) -> None:
            assert by[way].execute("SELECT k FROM t WHERE n = 100").fetchall() == [(3,)]

        def kill_owner() -> None:
            asked = "SELECT coordinator FROM system.queries WHERE state = 'running' AND sql = %s"
            ((name,),) = by["gateway"].execute(asked, [EXPORT])
            next(it for it in cluster.coordinators if it.name == name).kill()

        compare("SELECT 1", 500, lambda way: by[way].execute("SELECT 1"))
        compare("lookup", 500, look_up)
        compare("insert", 100, lambda way: by[way].execute("INSERT INTO log VALUES (1)"))
        before = cluster.gateways[0].processor_seconds
        compare("export", 5, lambda way: export(cluster.addresses[way], rows))
        print(f"gateway's processor: {(cluster.gateways[0].processor_seconds - before) / 5:.2f} s")
        for _ in range(3):
            took = seconds(lambda: export(cluster.addresses["gateway"], rows, kill_owner))
            print(f"export with a kill: {1000 * took:.0f} ms")
            cluster.restart(next(it for it in cluster.coordinators if not it.alive))
            wait_until(lambda: all(map(cluster.active_workers, cluster.coordinators)), "a restart")
            time.sleep(3)


if __name__ == "__main__":
    main()
