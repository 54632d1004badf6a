"""What a released version stored gives the same answers in this one."""

import contextlib
import shutil
import sqlite3
from pathlib import Path

import psycopg
import pytest

from harness import disks
from harness.cluster import Cluster, wait_until
from tests.bugs import known_issue, on_each_catalog
from tests.bugs.test_recovery import ACCEPT, RECOVER, lose_catalog, replace_catalog
from tests.bugs.test_upgrade import in_catalog, move_to_postgres
from tests.test_catalog_quorum import SOON
from tests.upgrades import VERSIONS, ask, cluster_in, unpack
from tests.upgrades.contents import DECLARED_TYPES

ROOT = {"user": "root", "password": "root"}
#: The answers that are meant to differ from those of the two earliest versions.
CHANGED = {
    # Only the capitals of ASCII are lowered now, so this view is called by its stored name.
    "SELECT * FROM Äußere": lambda _: "42P01",
    # A char(n) is sent with its spaces.
    "SELECT * FROM star_and_casts": lambda then: replaced(then, {"k": "k    "}),
    "SELECT * FROM star_and_cast_of_other": lambda then: replaced(then, {"one": "one  "}),
    # A numeric(38, 20) has become a plain numeric, without trailing zeros.
    'SELECT * FROM "of numeric(38, 20)"': lambda then: replaced(then, {f"2.5{0:019}": "2.5"}),
    'SELECT v FROM "of numeric(38, 20)" WHERE n = 3': lambda _: [["v"], ["0.25"]],
    DECLARED_TYPES: lambda then: replaced(then, {"numeric(38,20)": "numeric"}),
}
CHANGED_SINCE = {
    # This version stored a char(n) as text, which it stays.
    "0e7f972": CHANGED,
    "2a11e0a": CHANGED
    | {'SELECT * FROM "of char(4)"': lambda then: replaced(then, {"ab": "ab  "})},
}
#: The catalog called these text, or left out their digits.
DECLARED = {
    "char": "character(1)",
    "char(4)": "character(4)",
    "varchar": "character varying",
    "varchar(5)": "character varying(5)",
    "time(1)": "time(1) without time zone",
    "timestamp(0)[]": "timestamp(0) without time zone[]",
    **{f"timestamp({n})": f"timestamp({n}) without time zone" for n in (0, 3, 6)},
    **{f"timestamptz({n})": f"timestamp({n}) with time zone" for n in (0, 3)},
}
#: Those of them that a version did not store either.
NOT_RECORDED = {
    "0e7f972": ["char", "char(4)", "varchar", "varchar(5)", "time(1)", "timestamp(6)"],
    "2a11e0a": ["varchar", "time(1)", "timestamp(6)"],
    "40717ff6": ["timestamp(6)"],
}
WITHOUT_REPLICAS = {"0e7f972", "2a11e0a"}


def replaced(rows: list, values: dict) -> list:
    return [[values.get(value, value) for value in row] for row in rows]


@contextlib.contextmanager
def upgraded(version: str, folder: Path, catalog: str, from_backup: bool = False):
    answers = unpack(version, folder)
    if from_backup:
        for lost in [*folder.glob("cluster/catalog.db*"), *folder.glob("cluster/coord*/stamp")]:
            lost.unlink()
        shutil.copy(folder / "backup.db", folder / "cluster/catalog.db")
    with contextlib.ExitStack() as stack:
        stack.push(cluster := cluster_in(folder, catalog=catalog))
        if cluster.postgres:
            move_to_postgres(cluster)
        cluster.start()
        yield cluster, answers


def differences(cluster: Cluster, version: str, answers: list) -> dict:
    """A statement that the earlier version could not parse or run may have any outcome now."""

    def gist(answer: dict) -> list | str:
        return answer.get("error") or [answer["columns"], *sorted(answer["rows"], key=str)]

    found = {}
    for user, sql, then in answers:
        now = ask(cluster, user, sql)
        expected = gist(then)
        if change := CHANGED_SINCE.get(version, {}).get(sql):
            expected = change(expected)
        if sql == DECLARED_TYPES:
            shown = {
                f"of {it}": DECLARED[it] for it in DECLARED.keys() - NOT_RECORDED.get(version, [])
            }
            expected = [[of, shown.get(of, it)] for of, it in expected]
        if gist(now) != expected and expected not in ["0A000", "42601", "XX000"]:
            found[user, sql] = {"then": expected, "now": now.get("message") or gist(now)}
    return found


def test_replicas_that_were_names_of_several_disks_still_prove_and_confirm(tmp_path):
    unpack("18898b89", tmp_path)
    with contextlib.closing(sqlite3.connect(tmp_path / "cluster/catalog.db")) as catalog, catalog:
        catalog.execute("INSERT INTO disks SELECT -id, name, address, retiring, changed FROM disks")
    with cluster_in(tmp_path, catalog="sqlite") as cluster:
        assert "error" not in ask(cluster, "root", "CREATE VIEW after_it AS SELECT 1")
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            recorded = {
                it % 2**64 for (it,) in catalog.execute("SELECT disk FROM catalog_replicas")
            }
        assert recorded == {int((it.dir / "tables/disk").read_text(), 16) for it in cluster.workers}


@on_each_catalog
@pytest.mark.parametrize("version", VERSIONS)
def test_a_cluster_opens_with_all_that_it_had(tmp_path, version, catalog):
    with upgraded(version, tmp_path, catalog) as (cluster, answers):
        assert differences(cluster, version, answers["history"] + answers["questions"]) == {}


@pytest.mark.parametrize("version", VERSIONS)
def test_a_backup_from_before_the_upgrade_is_enough_to_recover_from(tmp_path, version):
    with upgraded(version, tmp_path, "sqlite") as (cluster, answers):
        assert "error" not in ask(cluster, "root", "CREATE VIEW after_the_upgrade AS SELECT 1")
        lose_catalog(cluster, tmp_path / "backup.db")
        assert ask(cluster, "root", RECOVER).get("rows") == []
        assert ask(cluster, "root", "SELECT * FROM after_the_upgrade").get("rows") == [["1"]]
        assert differences(cluster, version, answers["questions"]) == {}


@pytest.mark.parametrize("version", VERSIONS)
def test_such_a_backup_keeps_its_rows_through_updates_deletes_and_rewrites(tmp_path, version):
    changes = [
        "UPDATE t SET x = 'changed' WHERE n = 1",
        "DELETE FROM many WHERE n > 10",
        "VACUUM many",
        "DELETE FROM single",
        "ALTER TABLE orders DROP qty",
    ]
    then = {
        "SELECT string_agg(x, ' ' ORDER BY n) FROM t": "one two",
        "SELECT count(*) FROM many": "500",
        "SELECT n FROM single": "1",
        "SELECT qty FROM orders": "1",
    }
    # That version had itself deleted the files of these tables.
    lost = ["dropped", "grown"] if version == "2a11e0a" else []
    then |= {f"SELECT * FROM {it}": "1" for it in ["dropped", "grown"] if it not in lost}
    with upgraded(version, tmp_path, "sqlite") as (cluster, _):
        for sql in changes:
            assert "error" not in ask(cluster, "root", sql), sql
        # Once these files have gone, so have all others that nothing keeps.
        before = {*disks.copy_counts(cluster.workers)}
        assert "error" not in ask(cluster, "root", "CREATE TABLE passing AS SELECT 1 AS n")
        assert (passing := {*disks.copy_counts(cluster.workers)} - before)
        assert "error" not in ask(cluster, "root", "DROP TABLE passing")
        wait_until(lambda: passing.isdisjoint(disks.copy_counts(cluster.workers)), "a purge")
        lose_catalog(cluster, tmp_path / "backup.db")
        assert ask(cluster, "root", ACCEPT).get("rows") == [[it, "1"] for it in lost]
        for sql, value in then.items():
            assert ask(cluster, "root", sql).get("rows") == [[value]], sql


@on_each_catalog
@pytest.mark.parametrize("version", sorted({*VERSIONS} - WITHOUT_REPLICAS))
def test_a_catalog_that_was_lost_before_the_upgrade_is_recovered_from_the_old_replicas(
    tmp_path, version, catalog
):
    with upgraded(version, tmp_path, catalog, from_backup=True) as (cluster, answers):
        assert ask(cluster, "root", RECOVER).get("rows") == []
        assert differences(cluster, version, answers["questions"]) == {}


@pytest.mark.parametrize("version", ["3936fd77", "18898b89"])
def test_views_that_are_recovered_from_an_earlier_versions_replicas_are_upgraded(tmp_path, version):
    def views() -> list:
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            return sorted(catalog.execute("SELECT name, query, reads FROM views"))

    answers = unpack(version, tmp_path)
    with contextlib.ExitStack() as stack:
        stack.push(cluster := cluster_in(tmp_path, catalog="sqlite"))
        lose_catalog(cluster, tmp_path / "backup.db")
        upgraded_at_the_start = views()
        assert ask(cluster, "root", RECOVER).get("rows") == []
        assert views() == upgraded_at_the_start
        assert differences(cluster, version, answers["questions"]) == {}


def test_ops28_views_are_upgraded_after_a_recovery_that_was_cut_short(tmp_path):
    unpack("3936fd77", tmp_path)
    shutil.copytree(tmp_path / "cluster", tmp_path / "before")
    # This start only gets the nodes' commands. All that it changes is put back.
    with cluster_in(tmp_path, catalog="sqlite") as cluster:
        replace_catalog(cluster, tmp_path / "backup.db")
        for worker in cluster.workers:
            shutil.rmtree(worker.dir)
            (tmp_path / "before" / worker.name).rename(worker.dir)
        cluster.restart(cluster.coordinator, empty_disk=True)
        cluster.restart(cluster.workers[0])

        def has_recovered() -> bool:
            with contextlib.suppress(psycopg.OperationalError):
                assert "error" in ask(cluster, "root", SOON + RECOVER)
            return "the catalog has been recovered" in cluster.log.read_text()

        wait_until(has_recovered, "the recovery")
        cluster.restart(cluster.workers[1])
        wait_until(lambda: "rows" in ask(cluster, "root", "SELECT * FROM computed"), "service")
        assert ask(cluster, "root", "SELECT * FROM subscript")["rows"] == [["1"]]


@pytest.mark.parametrize("from_backup", [False, True])
def test_names_of_keys_and_counts_of_lock_outs_outlast_the_upgrade(tmp_path, from_backup):
    def lock_outs() -> dict:
        counts = in_catalog(cluster, "SELECT name, substr(token_key, 33) FROM users")
        return {name: int.from_bytes(count, "little") for name, count in counts if count}

    insert = "INSERT INTO named VALUES (2, 'a', 1) ON CONFLICT ON CONSTRAINT {} DO NOTHING"
    with upgraded("18898b89", tmp_path, "sqlite", from_backup) as (cluster, _):
        if from_backup:
            assert ask(cluster, "root", RECOVER).get("rows") == []
        assert ask(cluster, "root", insert.format("one_code")).get("rows") == []
        assert ask(cluster, "root", insert.format("named_id")).get("error") == "23505"
        assert lock_outs() == {"locked": 1, "returned": 1}
        assert "error" not in ask(cluster, "root", "ALTER USER returned NOLOGIN")
        assert lock_outs() == {"locked": 1, "returned": 2}


def answer_after_upgrade(version: str, folder: Path, *script: str) -> tuple:
    with upgraded(version, folder, "sqlite") as (cluster, _), cluster.connect(**ROOT) as db:
        return [db.execute(it) for it in script][-1].fetchone()


MORE_DIGITS = [
    "INSERT INTO computed (product) VALUES (0.75)",
    "SELECT min(product)::text FROM computed",
]
PRECISE = '"of timestamp(6)"'
KEYS = f"""SELECT count(v)
    FROM (SELECT v FROM {PRECISE} GROUP BY GROUPING SETS ((v), (v::timestamp(6)))) s"""


@known_issue("q4: nothing stored says that the column was computed", fails_with="'0.8'")
def test_q4_a_computed_column_of_an_early_version_keeps_every_digit(tmp_path):
    assert answer_after_upgrade("2a11e0a", tmp_path, *MORE_DIGITS) == ("0.75",)


def test_q4_so_it_does_once_it_is_made_again(tmp_path):
    again = "CREATE OR REPLACE TABLE computed AS SELECT product::numeric FROM computed"
    assert answer_after_upgrade("2a11e0a", tmp_path, again, *MORE_DIGITS) == ("0.75",)


@known_issue("q132: nothing stored says that the column has a precision", fails_with=r"\(1,\) ==")
def test_q132_a_timestamp_of_an_early_version_is_one_key_with_its_cast(tmp_path):
    assert answer_after_upgrade("40717ff6", tmp_path, KEYS) == (2,)


def test_q132_so_it_is_once_it_is_made_again(tmp_path):
    again = f"CREATE OR REPLACE TABLE {PRECISE} AS SELECT v::timestamp(6) FROM {PRECISE}"
    assert answer_after_upgrade("40717ff6", tmp_path, again, KEYS) == (2,)


TWENTY = '"of numeric(38, 20)"'
TOO_SMALL = [
    f"INSERT INTO {TWENTY} (n, v) VALUES (9, 1e-21)",
    f"SELECT v = 0 FROM {TWENTY} WHERE n = 9",
]


@known_issue("n9: nothing stored says that the column has a scale", fails_with=r"\(False,\) ==")
def test_n9_a_column_of_twenty_decimals_still_rounds_after_an_upgrade(tmp_path):
    assert answer_after_upgrade("2a11e0a", tmp_path, *TOO_SMALL) == (True,)


def test_n9_so_it_does_once_it_is_made_again(tmp_path):
    again = f"CREATE OR REPLACE TABLE {TWENTY} AS SELECT n, v::numeric(38, 20) FROM {TWENTY}"
    assert answer_after_upgrade("2a11e0a", tmp_path, again, *TOO_SMALL) == (True,)


def test_n9_that_version_stored_it_exactly_like_a_plain_numeric(tmp_path):
    unpack("2a11e0a", tmp_path)
    stored = """SELECT schema, rules FROM tables JOIN stored_tables USING (id)
        WHERE name IN ('of numeric', 'of numeric(38, 20)')"""
    with contextlib.closing(sqlite3.connect(next(tmp_path.rglob("catalog.db")))) as catalog:
        one, other = catalog.execute(stored)
    assert one == other
