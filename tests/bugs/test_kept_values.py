"""A value keeps its type and its content on its way from or to a client, or is refused."""

import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import flight, paths
from harness.cluster import Cluster, wait_until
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


def test_cli37_a_constant_cannot_name_a_nul(ours, referee):
    for connection in ours, referee:
        with pytest.raises(psycopg.errors.SyntaxError, match="invalid Unicode escape value"):
            connection.execute(r"SELECT U&'LHR\0000lost'")


def test_cli37_a_files_text_with_a_nul_is_neither_stored_nor_sent_to_be_cut(tmp_path):
    texts = ["LHR\0lost", "AMS"]
    pq.write_table(pa.table({"t": texts, "l": [[it] for it in texts]}), tmp_path / "f.parquet")
    with Cluster(tmp_path / "cluster", [tmp_path], 2, 1, "256MiB") as cluster:
        db = cluster.connect()
        db.execute(f"CREATE EXTERNAL TABLE f STORED AS PARQUET LOCATION '{tmp_path}/f.parquet'")
        db.execute("CREATE TABLE kept (t text, l text[])")
        db.execute("CREATE TABLE other (n int PRIMARY KEY, t text); INSERT INTO other VALUES (1)")
        for sql in [
            f"COPY kept FROM '{tmp_path}/f.parquet'",
            "INSERT INTO kept (l) SELECT l FROM f",
            "CREATE TABLE made AS SELECT t FROM f",
            "UPDATE other SET t = (SELECT max(t) FROM f)",
            "MERGE INTO other USING f ON f.t > 'B' WHEN MATCHED THEN UPDATE SET t = f.t",
            "MERGE INTO other USING f ON false WHEN NOT MATCHED THEN INSERT VALUES (length(t), t)",
            "INSERT INTO other SELECT length(t), t FROM f ON CONFLICT DO NOTHING",
            "INSERT INTO other VALUES (1) ON CONFLICT (n) DO UPDATE SET t = (SELECT max(t) FROM f)",
            "SELECT t FROM f",
            "SELECT l FROM f",
            "SELECT (t, 1) FROM f",
        ]:
            with pytest.raises(psycopg.errors.CharacterNotInRepertoire):
                db.execute(sql)
        db.execute("INSERT INTO kept SELECT * FROM f WHERE t = 'AMS'")
        db.execute(r"INSERT INTO kept (t) SELECT regexp_replace(t, '\x00', '', 'g') FROM f")
        kept = db.execute("SELECT t FROM kept ORDER BY t").fetchall()
        assert kept == [("AMS",), ("AMS",), ("LHRlost",)]
        with flight.connect(cluster) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT max(t) FROM f")
            assert cursor.fetchall() == [(texts[0],)]
        with pytest.raises(pa.ArrowException, match="22021"):
            flight.SqlClient(cluster.addresses["flight"]).run(
                "ALTER TABLE kept ADD d text DEFAULT 'a\0b'; SELECT 1"
            )


def test_cli47_a_nul_in_a_columns_name_keeps_nobody_from_listing_columns(tmp_path):
    pq.write_table(pa.table({"i\0d": [1]}), tmp_path / "f.parquet")
    with Cluster(tmp_path / "cluster", [tmp_path], 2, 1, "256MiB") as cluster:
        db = cluster.connect()
        db.execute(f"CREATE EXTERNAL TABLE f STORED AS PARQUET LOCATION '{tmp_path}/f.parquet'")
        flight.SqlClient(cluster.addresses["flight"]).run(
            "CREATE TABLE d (b text DEFAULT 'a\0b'); SELECT 1"
        )
        columns = "SELECT * FROM information_schema.columns WHERE table_name IN ('d', 'f')"
        listed = str(db.execute(columns).fetchall())
        assert "i\ufffdd" in listed and "a\ufffdb" in listed


def test_cli47_nor_does_a_constant_from_reading_the_profiles(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE cli47 AS SELECT 'a' AS t")
        sql = "SELECT count(*) FROM cli47 WHERE upper(t) <> 'a\0b'"
        flight.SqlClient(cluster.addresses["flight"]).run(sql)
        steps = "SELECT step FROM system.query_steps"
        wait_until(lambda: "a\ufffdb" in str(db.execute(steps).fetchall()), "the profile")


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


CHOICES = "(SELECT id, o, coalesce(n, 7) AS k FROM t) z"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(coalesce(n, 7)) FROM t",
        "SELECT id, sum(CASE WHEN o THEN n ELSE 0 END) FROM t GROUP BY ROLLUP (id)",
        "SELECT id, sum(-coalesce(n, a, 0.5) * coalesce(n, 2) + 0.1) FROM t GROUP BY 1",
        "SELECT id, sum(CASE a WHEN 1 THEN n WHEN 2 THEN NULL WHEN 9 THEN 1.5 END) FROM t "
        "GROUP BY 1",
        "SELECT id, sum(n - coalesce(n, 0)), sum(greatest(n, 2)) FROM t GROUP BY 1",
        "SELECT sum(coalesce(n, 7)) FILTER (WHERE id = 4), sum(DISTINCT coalesce(n, 7)) FROM t",
        "SELECT sum(coalesce(n, 7)), avg(coalesce(n, 7)) FROM t WHERE id > 9",
        "SELECT id, avg(coalesce(n, 100000000000000000000)) FROM t GROUP BY 1",
        "SELECT id, grouping(id), sum(coalesce(n, 7)) FROM t GROUP BY CUBE (id)",
        "SELECT array_agg(coalesce(n, 7) ORDER BY id), array_agg(DISTINCT coalesce(n, 7)) FROM t",
        "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY coalesce(n, 7)) FROM t",
        "SELECT id, sum(coalesce(n, 7)) OVER (PARTITION BY id), "
        "lag(n, 1, 0) OVER (ORDER BY id) FROM t",
        f"SELECT id, first_value(k) OVER w, rank() OVER w FROM {CHOICES} "
        "WINDOW w AS (ORDER BY k DESC)",
        "SELECT DISTINCT ON (id) id, coalesce(n, 7) FROM t",
        "SELECT id, (SELECT coalesce(n, 7) FROM t WHERE t.id = u.id) FROM u",
        "SELECT id, (SELECT sum(coalesce(n, 7)) FROM t WHERE t.id = u.id) FROM u",
        "SELECT id, ARRAY(SELECT coalesce(n, 7) FROM t WHERE t.id >= u.id ORDER BY id) FROM u",
        f"SELECT id, (SELECT k FROM u LIMIT 1) FROM {CHOICES}",
        f"SELECT id, k FROM {CHOICES} JOIN u USING (id) WHERE k > 2",
        f"SELECT id, sum(k), avg(k) FROM u LEFT JOIN {CHOICES} USING (id) GROUP BY 1",
        f"SELECT id, sum(k) FROM {CHOICES} WHERE k > 0 GROUP BY 1 HAVING sum(k) > 2",
        "SELECT id, sum(n) FROM (SELECT id, n FROM t UNION ALL SELECT id, a FROM u) z GROUP BY 1",
        "SELECT id, x FROM t, LATERAL (VALUES (n), (0)) v (x) WHERE id < 3",
        "SELECT id, x FROM t JOIN (VALUES (1, 1.5), (2, 2.25)) v (id, x) USING (id)",
        "SELECT sum(a) FROM (VALUES (1.5), ((SELECT max(e) FROM unnest(ARRAY[2]) e))) v (a)",
        "SELECT id, x FROM t, unnest(ARRAY[n, 9]) x",
        f"WITH w AS MATERIALIZED (SELECT * FROM {CHOICES}) SELECT a.id, sum(b.k) FROM w a JOIN w b "
        "ON a.k = b.k GROUP BY 1",
        "WITH RECURSIVE r (i, x) AS (SELECT id, coalesce(n, 7) FROM t WHERE id = 4 "
        "UNION ALL SELECT i + 1, x FROM r WHERE i < 6) SELECT * FROM r",
    ],
)
@pytest.mark.parametrize("end", ["", "LIMIT 20"])
def test_q134_a_value_keeps_its_zeros_on_any_way_to_the_client(referee, ours, sql, end):
    got, expected = (it.execute(f"{sql} ORDER BY 1 {end}").fetchall() for it in (ours, referee))
    assert sorted(map(repr, got)) == sorted(map(repr, expected))


def test_sql22_two_keys_of_a_join_without_tables_can_read_one_column(agree):
    agree("""SELECT a, b FROM (VALUES (1.5), (2)) l (a) JOIN (VALUES (2.5, 3), (3, 4.0)) r (b, c)
        ON a + 1 = b AND a * 2 = c ORDER BY 1""")


def test_sql24_a_total_of_a_placeholder_is_null(agree):
    agree("""SELECT id, sum(x), avg(x), sum(x + x), sum(x * n), max(n - x)
        FROM (SELECT id, n, NULL::numeric AS x FROM t) z GROUP BY 1 ORDER BY 1""")


def test_sql34_signed_after_a_cast_is_an_alias(agree):
    agree("""SELECT signed FROM (SELECT id::int signed FROM t) s
        UNION ALL SELECT signed FROM (SELECT a::bigint signed FROM t) s ORDER BY 1""")


def test_sql34_json_keeps_the_spaces_of_a_char(agree):
    agree("""SELECT c::json::text, c::jsonb::text, '[]'::char(3)::json::text
        FROM (SELECT id::char(4) AS c FROM t) s ORDER BY 1""")
