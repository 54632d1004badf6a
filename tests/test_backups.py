"""A backup has the rows, and brings a cluster or a table back on other disks."""

import random
import re
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import disks, s3
from harness.cluster import Cluster, wait_until
from tests.test_time_travel import KEPT, now, refusal, rows
from tests.test_vacuum import notices_of

DAMAGED = "XX001"
#: About 13 MB, and so several parts of an upload.
NOISE = "SELECT n, md5(n::text) || md5((-n)::text) AS noise FROM generate_series(1, 200000) n"
DIGEST = "SELECT count(*), sum(n), max(noise) FROM noise"


@pytest.fixture(scope="module")
def store() -> Iterator[s3.Store]:
    with s3.Store() as store:
        store.client.create_bucket(Bucket="vault")
        yield store


@pytest.fixture(scope="module")
def allowed(tmp_path_factory) -> list:
    return [tmp_path_factory.mktemp("vault"), "s3://vault/"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, allowed, store) -> Iterator[Cluster]:
    environment = KEPT | s3.environment(store.url)
    with Cluster(tmp_path_factory.mktemp("c"), allowed, 3, environment=environment) as cluster:
        yield cluster


@pytest.fixture
def folder(allowed) -> Path:
    return allowed[0] / f"b{random.randrange(10**9)}"


@pytest.fixture
def db(cluster) -> Iterator[psycopg.Connection]:
    with cluster.connect() as connection:
        connection.execute("CREATE SCHEMA own; SET search_path = own")
        connection.execute("CREATE TABLE t (id INT PRIMARY KEY, word TEXT DEFAULT 'none')")
        connection.execute("INSERT INTO t VALUES (1, 'one'), (2, 'two')")
        yield connection
        connection.execute("DROP SCHEMA own CASCADE")


def back_up(db, location, more: str = "") -> int:
    """Returns how many files it has copied."""
    return int(db.execute(f"BACKUP CLUSTER TO '{location}' {more}").statusmessage.split()[1])


def listed(db, location) -> list[str]:
    return [row[0] for row in db.execute(f"SHOW BACKUPS IN '{location}'", prepare=True)]


def backup_age(cluster: Cluster) -> int:
    with urllib.request.urlopen(f"http://{cluster.addresses['http']}/metrics") as reply:
        return int(
            re.search(r"^pivotwell_backup_age_seconds (\d+)", reply.read().decode(), re.M)[1]
        )


EVERYTHING = [
    "SELECT * FROM sales.orders ORDER BY id",
    "SELECT count(*) FROM sales.orders TABLESAMPLE BERNOULLI (10) REPEATABLE (7)",
    "SELECT * FROM totals",
    "SELECT * FROM snapshot",
    "SELECT * FROM nothing",
    "SELECT name, kind, row_count, copies, analyzed_at FROM system.tables "
    "WHERE name <> 'scratch' ORDER BY 1",
    "SELECT rolname, rolsuper FROM pg_roles ORDER BY 1",
    "SELECT grantee, table_name, privilege_type FROM information_schema.table_privileges "
    "WHERE table_name <> 'scratch' ORDER BY 1, 2, 3",
    "SELECT indexname FROM pg_indexes ORDER BY 1",
    "SELECT action, object FROM system.audit WHERE action LIKE 'CREATE%' ORDER BY 1, 2",
]


def test_a_cluster_comes_back_on_other_workers_with_its_users_and_rights(tmp_path, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", "a long secret")
    folder = tmp_path / "vault"
    with Cluster(tmp_path / "old", [tmp_path], workers=3) as old, old.connect() as db:
        for sql in [
            "CREATE SCHEMA sales",
            "CREATE TABLE sales.orders (id INT PRIMARY KEY, cents INT, gone TEXT) "
            "WITH (copies = 3)",
            "INSERT INTO sales.orders SELECT n, n % 97, 'x' FROM generate_series(1, 5000) n",
            "DELETE FROM sales.orders WHERE id % 50 = 0",
            "ALTER TABLE sales.orders DROP gone, ADD region TEXT DEFAULT 'north'",
            "INSERT INTO sales.orders VALUES (9000, 1, 'south')",
            "CREATE INDEX by_cents ON sales.orders (cents); ANALYZE sales.orders",
            "CREATE VIEW totals AS SELECT sum(cents) AS cents FROM sales.orders",
            "CREATE MATERIALIZED VIEW snapshot AS SELECT * FROM totals",
            "CREATE TABLE nothing (n INT); CREATE TEMP TABLE scratch AS SELECT 1 AS n",
            "CREATE USER analyst SUPERUSER PASSWORD 'a long secret'",
            "CREATE USER ada PASSWORD 'a long secret'; GRANT SELECT ON totals TO ada",
        ]:
            db.execute(sql)
        assert backup_age(old) > 10**9
        back_up(db, folder)
        assert backup_age(old) < 600
        before = [db.execute(sql).fetchall() for sql in EVERYTHING]
        assert refusal(db, f"RESTORE CLUSTER FROM '{folder}'") == "55000"
        with old.connect(user="ada") as ada:
            for sql in [
                f"BACKUP CLUSTER TO '{folder}'",
                f"SHOW BACKUPS IN '{folder}'",
                f"VERIFY BACKUP IN '{folder}'",
                f"EXPIRE BACKUPS IN '{folder}' KEEP 1",
                f"RESTORE TABLE nothing FROM '{folder}'",
                f"RESTORE CLUSTER FROM '{folder}'",
            ]:
                assert refusal(ada, sql) == "42501"

    with Cluster(tmp_path / "new", [tmp_path], workers=2, environment=KEPT) as new:
        with new.connect() as db:
            db.execute("CREATE TABLE tried AS SELECT 1 AS n")
            db.execute("DROP TABLE tried")
            assert refusal(db, f"RESTORE CLUSTER FROM '{folder}'") == "55000"
            db.execute("VACUUM")
            assert "more copies" in notices_of(db, f"RESTORE CLUSTER FROM '{folder}'")
        with new.connect() as db:
            after = [db.execute(sql).fetchall() for sql in EVERYTHING]
            after[-1].remove(("CREATE TABLE", "tried"))
            assert after == before
            assert refusal(db, "UNDROP TABLE tried") == "42P01"
            assert refusal(db, f"BACKUP CLUSTER TO '{folder}'") == "58P02"
            db.execute("REFRESH MATERIALIZED VIEW snapshot")
            db.execute("INSERT INTO nothing VALUES (1)")
        with new.connect(user="ada") as ada:
            assert ada.execute("SELECT * FROM totals").fetchall() == before[2]
            assert refusal(ada, "SELECT * FROM nothing") == "42501"


def test_a_table_is_restored_in_place_beside_itself_or_after_a_drop(db, folder):
    db.execute("CREATE VIEW words AS SELECT word FROM t; DELETE FROM t WHERE id = 2")
    back_up(db, folder)
    db.execute("ALTER TABLE t RENAME word TO term")
    db.execute("INSERT INTO t VALUES (3, 'three')")
    db.execute(f"RESTORE TABLE t FROM '{folder}' AS beside")
    assert refusal(db, f"RESTORE TABLE t FROM '{folder}' AS beside") == "42P07"
    db.execute(f"BEGIN; RESTORE TABLE t FROM '{folder}'")
    assert rows(db) == rows(db, table="beside") == [(1, "one")]
    db.execute("ROLLBACK")
    replaced_at = now(db)
    db.execute(f"RESTORE TABLE t FROM '{folder}'")
    assert refusal(db, "INSERT INTO t VALUES (1, 'again')") == "23505"
    db.execute("INSERT INTO t (id) VALUES (2)")
    assert rows(db, table="words") == [("none",), ("one",)]
    assert rows(db, replaced_at) == [(1, "one"), (3, "three")]
    db.execute("DROP TABLE t CASCADE")
    db.execute(f"RESTORE TABLE own.t FROM '{folder}'")
    assert rows(db) == [(1, "one")]
    assert refusal(db, f"RESTORE TABLE beside FROM '{folder}'") == "42P01"


def test_a_restored_table_knows_which_files_it_had_loaded(db, folder, allowed):
    feed = allowed[0] / f"{folder.name}-feed"
    feed.mkdir()
    load = f"COPY t FROM '{feed}/' (FORMAT csv, NEW_FILES)"
    (feed / "a.csv").write_text("3,three\n")
    db.execute(load)
    back_up(db, folder)
    (feed / "b.csv").write_text("4,four\n")
    db.execute(load)
    db.execute(f"RESTORE TABLE t FROM '{folder}'")
    assert db.execute(load).rowcount == 1
    assert len(rows(db)) == 4


def test_a_later_backup_copies_only_new_files_and_an_expiry_spares_those_it_shares(db, folder):
    db.execute("CREATE TABLE brief AS SELECT 1 AS n")
    assert [back_up(db, folder), back_up(db, folder)] == [2, 0]
    db.execute("DROP TABLE brief; INSERT INTO t VALUES (3, 'three')")
    assert back_up(db, folder) == 1
    first, _, last = listed(db, folder)
    db.execute(f"RESTORE TABLE t FROM '{folder}' BACKUP '{first}' AS earlier")
    assert len(rows(db, table="earlier")) == 2
    (folder / "files" / "notes.txt").write_text("not ours")
    db.execute(f"EXPIRE BACKUPS IN '{folder}' OLDER THAN '1 day'")
    assert len(listed(db, folder)) == 3
    db.execute(f"EXPIRE BACKUPS IN '{folder}' OLDER THAN '0'")
    assert listed(db, folder) == [last]
    assert sorted(it.suffix for it in (folder / "files").iterdir()) == [".parquet"] * 2 + [".txt"]
    assert refusal(db, f"RESTORE TABLE t FROM '{folder}' BACKUP '{first}'") == "58P01"
    db.execute(f"RESTORE TABLE t FROM '{folder}'")
    assert len(rows(db)) == 3


@pytest.mark.parametrize("part", ["files/*.parquet", "*/*.catalog", "*/*.index", "*/*.json"])
@pytest.mark.parametrize("is_cut", [False, True], ids=["flipped", "cut"])
def test_damage_is_found_and_costs_no_table_and_no_other_backup(db, folder, part, is_cut):
    back_up(db, folder)
    back_up(db, folder, "FULL")
    first, _ = listed(db, folder)
    file = max(folder.glob(part))
    data = bytearray(file.read_bytes())
    data[0] ^= 1
    file.write_bytes(file.read_bytes()[:-1] if is_cut else data)
    db.execute("INSERT INTO t VALUES (3, 'three')")
    assert refusal(db, f"VERIFY BACKUP IN '{folder}'") == DAMAGED
    assert refusal(db, f"RESTORE TABLE t FROM '{folder}'") == DAMAGED
    if is_cut or "parquet" not in part:
        assert refusal(db, f"EXPIRE BACKUPS IN '{folder}' KEEP 1") == DAMAGED
    assert len(rows(db)) == 3
    db.execute(f"VERIFY BACKUP '{first}' IN '{folder}'")
    back_up(db, folder, "" if is_cut else "FULL")
    db.execute(f"VERIFY BACKUP IN '{folder}'")


@pytest.mark.parametrize(
    ("sql", "state"),
    [
        ("BACKUP CLUSTER TO '/etc/pivotwell-backups'", "42501"),
        ("BACKUP CLUSTER TO 's3://other/'", "42501"),
        ("BACKUP CLUSTER TO vault", "42601"),
        ("EXPIRE BACKUPS IN '{}' KEEP 0", "22023"),
        ("EXPIRE BACKUPS IN '{}' OLDER THAN 'a while'", "22023"),
        ("EXPIRE BACKUPS IN '{}' KEEP 1", "58P01"),
        ("RESTORE TABLE t FROM '{}'", "58P01"),
        ("RESTORE CLUSTER FROM '{}' AS other", "42601"),
        ("SELECT 1; RESTORE CLUSTER FROM '{}'; SELECT 1", "25001"),
    ],
)
def test_bad_input_is_refused(db, folder, sql, state):
    assert refusal(db, sql.format(folder)) == state


def test_a_bucket_takes_a_backup_through_errors_and_a_lost_worker(cluster, db, store):
    location, rng, killing = "s3://vault/stormy", random.Random(1), threading.Lock()
    db.execute(f"CREATE TABLE noise AS {NOISE}")
    before = db.execute(DIGEST).fetchall()

    def weather(request: s3.Request) -> str | None:
        senders = [it for it in cluster.workers if it.alive and request.is_from(it.pid)]
        if senders and killing.acquire(blocking=False):
            cluster.restart(senders[0])
        return rng.choice([None] * 8 + ["throttle", "error", "drop"])

    for sql in [f"BACKUP CLUSTER TO '{location}'", f"RESTORE TABLE noise FROM '{location}'"]:
        with store.under(weather):
            db.execute(sql)
        killing.release()
        wait_until(lambda: cluster.active_workers() == 3, "the worker")
    assert db.execute(DIGEST).fetchall() == before
    assert back_up(db, location) < len([it for it in store.objects(location) if "files" in it])


def test_an_expiry_spares_what_a_running_backup_shares(cluster, db, store):
    """The running backup needs a file of the first, which the latest lacks."""
    location, waits, goes_on = "s3://vault/racing", threading.Event(), threading.Event()
    back_up(db, location)
    db.execute("DROP TABLE t")
    back_up(db, location)
    db.execute("UNDROP TABLE t")

    def hold_the_last_step(request: s3.Request) -> None:
        if ".json" in request.path and request.method == "POST":
            waits.set()
            goes_on.wait(30)

    with (
        store.under(hold_the_last_step),
        ThreadPoolExecutor() as threads,
        cluster.connect() as other,
    ):
        running = threads.submit(back_up, other, location)
        assert waits.wait(30)
        db.execute(f"EXPIRE BACKUPS IN '{location}' KEEP 1")
        goes_on.set()
        assert running.result() == 0
    db.execute(f"RESTORE TABLE t FROM '{location}' AS again")
    assert rows(db, table="again") == rows(db)


def test_a_backup_keeps_the_files_of_a_table_that_is_erased_meanwhile(cluster, db, store):
    location, waits, goes_on = "s3://vault/erased", threading.Event(), threading.Event()
    db.execute("ALTER TABLE t SET (retention = '0'); CREATE TABLE control AS SELECT 1 AS n")
    db.execute("ALTER TABLE control SET (retention = '0')")

    def hold_the_first_step(request: s3.Request) -> None:
        if ".index" in request.path:
            waits.set()
            goes_on.wait(30)

    with (
        store.under(hold_the_first_step),
        ThreadPoolExecutor() as threads,
        cluster.connect() as other,
    ):
        running = threads.submit(back_up, other, location)
        assert waits.wait(30)
        db.execute("DROP TABLE t")
        # The file of a write that is rolled back goes after the rounds in which that of `t` would.
        for _ in range(2):
            files = disks.copy_counts(cluster.workers).keys()
            db.execute("BEGIN; INSERT INTO control VALUES (2)")
            (new,) = disks.copy_counts(cluster.workers).keys() - files
            db.execute("ROLLBACK")
            wait_until(lambda new=new: new not in disks.copy_counts(cluster.workers), "a round")
        goes_on.set()
        running.result()
    db.execute(f"RESTORE TABLE t FROM '{location}'")
    assert len(rows(db)) == 2
