"""Changes and gathered inserts happen once, while coordinators are killed and paused."""

import concurrent.futures
import itertools
import threading
import time

from tests.gateway.conftest import connect

INSERTERS = 14
#: Each adds one to a counter, and returns the sum.
INCREMENTS = [
    "UPDATE counter SET n = n + %s RETURNING n",
    """INSERT INTO counter VALUES (1, %s)
       ON CONFLICT (id) DO UPDATE SET n = counter.n + 1 RETURNING n""",
    """MERGE INTO counter USING (SELECT %s::int) s(step) ON true
       WHEN MATCHED THEN UPDATE SET n = n + step RETURNING n""",
]


def test_each_confirmed_write_happened_once(pair):
    address, is_over = pair.addresses["gateway"], threading.Event()
    with connect(address) as db:
        db.execute("CREATE TABLE counter (id int PRIMARY KEY, n bigint)")
        db.execute("INSERT INTO counter VALUES (1, 0); CREATE TABLE log (client int, n int)")

    def turns():
        return itertools.takewhile(lambda _: not is_over.is_set(), itertools.count())

    def increment(sql: str) -> list[int]:
        with connect(address) as db:
            return [db.execute(sql, [1]).fetchone()[0] for _ in turns()]

    def insert(client: int) -> list[tuple]:
        with connect(address) as db:
            rows = ((client, n) for n in turns())
            return [it for it in rows if db.execute("INSERT INTO log VALUES (%s, %s)", it).rowcount]

    def pause(node) -> None:
        node.pause()
        time.sleep(5)
        node.resume()

    with concurrent.futures.ThreadPoolExecutor(INSERTERS + len(INCREMENTS)) as pool:
        sums, rows = pool.map(increment, INCREMENTS), pool.map(insert, range(INSERTERS))
        try:
            for fault, node in itertools.product([pair.restart, pause] * 2, pair.coordinators):
                time.sleep(2)
                fault(node)
        finally:
            is_over.set()
        sums, rows = sorted(itertools.chain(*sums)), sorted(itertools.chain(*rows))
    with connect(address) as db:
        assert db.execute("SELECT n FROM counter").fetchall() == [(len(sums),)]
        assert sums == list(range(1, len(sums) + 1))
        assert db.execute("SELECT * FROM log ORDER BY 1, 2").fetchall() == rows
        groups = "SELECT count(*) FROM system.queries WHERE sql LIKE '-- write the rows of%'"
        assert sums and db.execute(groups).fetchone()[0] > 0
