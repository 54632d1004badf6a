"""The coordinator among very many files, and with more statements than its cores can plan."""

import contextlib
import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster


def test_n17_open_queries_share_the_list_of_their_files(tmp_path):
    lake = tmp_path / "lake"
    lake.mkdir()
    pq.write_table(pa.table({"n": range(100)}), lake / "0.parquet", row_group_size=1)
    for number in range(1, 2000):
        os.link(lake / "0.parquet", lake / f"{number}.parquet")
    with Cluster(tmp_path / "cluster", [lake], 1, 1, "256MiB") as cluster, cluster.connect() as db:
        db.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{lake}/'")
        sql = "DECLARE c{} CURSOR WITH HOLD FOR SELECT sum(n) FROM t"
        db.execute(sql.format(0))
        before = cluster.coordinator.peak_memory_bytes
        for number in range(1, 16):
            db.execute(sql.format(number))
        growth = cluster.coordinator.peak_memory_bytes - before
        assert growth < 64 << 20, f"it grew with the files, by {growth >> 20} MiB"


def test_n18_a_burst_of_statements_starts_few_sandboxes_on_one_core(tmp_path):
    with Cluster(tmp_path, [], 1, 1, "256MiB") as cluster, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(cluster.connect(user=f"u{it}")) for it in range(100)]
        threads = Path(f"/proc/{cluster.coordinator.pid}/task")

        def of_each_thread(ask):
            for thread in threads.iterdir():
                with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                    yield ask(thread)

        core = {max(os.sched_getaffinity(0))}
        list(of_each_thread(lambda it: os.sched_setaffinity(int(it.name), core)))
        sql = f"SELECT 0 IN ({', '.join(map(str, range(1000)))})"
        for client in clients:
            client.pgconn.send_query(sql.encode())
        for client in clients:
            assert [it.get_value(0, 0) for it in iter(client.pgconn.get_result, None)] == [b"t"]
        count = sum(of_each_thread(lambda it: len((it / "children").read_text().split())))
        assert count <= 8, f"too many sandboxes: {count}"
