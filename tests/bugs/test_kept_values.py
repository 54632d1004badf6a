"""A value keeps its type and its content on its way from or to a client, or is refused."""

import subprocess

import psycopg
import pytest

from harness import flight, paths
from harness.cluster import Cluster
from tests.bugs import known_issue
from tests.bugs.test_sql import agree, ours, referee, servers
from tests.test_postgres import Wire

__all__ = ["agree", "ours", "referee", "servers"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, memory="512MiB") as cluster:
        yield cluster


def test_cli2_the_catalog_tells_of_a_char_column(agree):
    agree("""CREATE TABLE cli2 (code char(5), any_width bpchar, note text);
        CREATE VIEW cli2_view AS SELECT code, note::char(2), code::text AS bare FROM cli2;
        SELECT data_type::text, udt_name::text, character_maximum_length
        FROM information_schema.columns WHERE table_name LIKE 'cli2%'
        ORDER BY table_name, ordinal_position""")
    agree("""SELECT atttypid, atttypmod, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = 'cli2'::regclass AND attnum > 0 ORDER BY attnum""")


@pytest.mark.parametrize(
    "declared, value, beside",
    [("timetz", "13:00+09", "time '12:00'"), ("money", "1.005", "1.0"), ("bit", "10", "10")],
)
def test_cli3_a_parameter_of_a_type_that_we_lack_takes_no_other(ours, declared, value, beside):
    oid, sql = psycopg.postgres.types[declared].oid, f"SELECT {beside} < $1".encode()
    assert ours.pgconn.exec_params(sql, [value.encode()], [oid]).error_field(ord("C")) == b"0A000"
    assert ours.pgconn.exec_params(b"SELECT $1", [None], [oid]).ntuples == 1


@pytest.mark.parametrize("value", ["LHR\0lost", ["LHR\0lost"]], ids=["text", "list"])
def test_cli7_a_bound_text_with_a_nul_is_refused(cluster, value):
    with (
        flight.connect(cluster) as connection,
        connection.cursor() as cursor,
        pytest.raises(connection.Error, match="invalid byte sequence"),
    ):
        cursor.execute("SELECT ?", [value])


def test_gap5_postgresql_loads_all_of_the_shells_csv(cluster, referee):
    command = [paths.PROGRAM, "sql", "--server", cluster.addresses["flight"], "--format", "csv"]
    sql = r"""SELECT unnest(ARRAY['a', '\.', 'b']) AS "\." """
    referee.execute("CREATE TABLE notes (body text)")
    with referee.cursor().copy("COPY notes FROM STDIN (FORMAT csv, HEADER)") as copy:
        copy.write(subprocess.check_output([*command, "-c", sql]))
    assert referee.execute("SELECT body FROM notes").fetchall() == [("a",), (r"\.",), ("b",)]


@pytest.mark.parametrize("is_new", [True, False])
def test_gap4_a_seed_takes_the_same_rows_before_and_after_their_commit(cluster, is_new):
    """The transaction writes enough files, of several sizes, to merge some."""
    sample = "SELECT id FROM drawn TABLESAMPLE BERNOULLI (50) REPEATABLE (7) ORDER BY id"
    with cluster.connect(autocommit=False) as db:
        db.execute("CREATE OR REPLACE TABLE drawn AS SELECT id FROM generate_series(1, 99) id")
        if not is_new:
            db.commit()
        taken = []
        for at in range(1, 50):
            last = 100 * at + (1 if at % 7 else 90)
            db.execute(f"INSERT INTO drawn SELECT generate_series({100 * at}, {last})")
            before, taken = taken, db.execute(sample).fetchall()
            assert taken[: len(before)] == before
        db.commit()
        assert db.execute(sample).fetchall() == taken


@pytest.mark.parametrize(
    "item", ["(ARRAY(SELECT n FROM t))[1]", "(SELECT array_agg(n) FROM t)[1]", "coalesce(n, n)"]
)
def test_q117_a_copy_through_an_array_keeps_its_scale(agree, item):
    agree(f"""DROP TABLE IF EXISTS copied; CREATE TABLE copied AS SELECT {item} AS p FROM t;
        INSERT INTO copied VALUES (100.125); SELECT max(p) FROM copied""")


@pytest.mark.parametrize("rest", ["1", "1 HAVING count(*) > 0", "ROLLUP (1)"])
def test_q134_a_grouping_key_keeps_its_zeros(referee, ours, rest):
    sql = f"SELECT coalesce(n, 7), count(*) FROM t GROUP BY {rest} ORDER BY 1 LIMIT 9"
    assert repr(ours.execute(sql).fetchall()) == repr(referee.execute(sql).fetchall())


def test_gap6_a_fetch_that_is_only_described_skips_no_rows(ours):
    ours.execute("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 4)")
    wire = Wire(ours)
    wire.bind("FETCH 2 c")
    wire.send(b"D", b"P\0")
    assert wire.sync() == "12TZ"
    assert ours.execute("FETCH 1 c").fetchall() == [(1,)]


@known_issue(
    "q134: inside an aggregate, a choice has the longest scale", fails_with="AssertionError"
)
def test_q134_a_choice_inside_an_aggregate_keeps_its_zeros(referee, ours):
    sql = "SELECT max(coalesce(n, 7)) FROM t"
    assert repr(ours.execute(sql).fetchall()) == repr(referee.execute(sql).fetchall())
