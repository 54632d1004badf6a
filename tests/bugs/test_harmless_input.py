"""Input that means one clear thing is taken, and bad input is pointed out."""

import pytest

from tests.bugs import known_issue
from tests.bugs.test_storage import error_of, run, small_cluster


@pytest.fixture
def cluster(tmp_path):
    with small_cluster(tmp_path) as cluster:
        yield cluster


def test_n33_the_extension_tsv_tells_the_format(cluster, tmp_path):
    run(cluster, f"COPY (SELECT 1, 'a,b') TO '{tmp_path}/a.tsv'")
    assert (tmp_path / "a.tsv").read_text() == "1\ta,b\n"
    (tmp_path / "b.TSV").write_text("2;c\n")
    run(cluster, f"CREATE TABLE t (n INT, s TEXT); COPY t FROM '{tmp_path}/a.tsv'")
    run(cluster, f"COPY t FROM '{tmp_path}/b.TSV' (DELIMITER ';')")
    assert run(cluster, "SELECT * FROM t ORDER BY n") == [(1, "a,b"), (2, "c")]


def test_n33_copy_names_the_line_of_a_bad_date(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("2026-03-14\n15/03/2026\n")
    run(cluster, "CREATE TABLE t (day DATE)")
    error = str(error_of(cluster, f"COPY t FROM '{tmp_path}/a.csv'"))
    assert "15/03/2026" in error
    assert "line 2" in error, "no line is named"


def test_n43_a_csv_file_may_have_two_unnamed_columns(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id,kg,,\n1,5,,\n")
    run(cluster, f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{tmp_path}/a.csv'")
    assert run(cluster, "SELECT id, kg FROM t") == [(1, 5)]


@known_issue("a CSV file with a title row is refused", fails_with="22P04.*title")
def test_n43_a_csv_file_may_have_a_title(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("Parcels of March,\nid,kg\n1,5\n")
    run(cluster, f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{tmp_path}/a.csv'")
    assert run(cluster, "SELECT id, kg FROM t") == [(1, 5)]


def test_n26_a_query_may_have_ten_lateral_lookups(cluster):
    run(cluster, "CREATE TABLE t AS SELECT n, n % 2 AS k FROM generate_series(1, 4) g(n)")
    lookup = "SELECT n FROM t WHERE k = o.k AND n <= o.n ORDER BY n DESC LIMIT 1"
    joins = " ".join(f"LEFT JOIN LATERAL ({lookup}) l{it} ON true" for it in range(10))
    total = " + ".join(f"l{it}.n" for it in range(10))
    assert run(cluster, f"SELECT sum({total}) FROM t o {joins}") == [(100,)]
