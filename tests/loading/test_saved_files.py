"""CSV as people save it gives the rows of a clean file, or a message that names the cause."""

import datetime
import gzip
import uuid

import psycopg
import pytest

CLEAN = 'id,depot,sent\n1,"Köln, €",2026-03-15\n2,Oslo,2026-02-01\n'
ROWS = [(1, "Köln, €", datetime.date(2026, 3, 15)), (2, "Oslo", datetime.date(2026, 2, 1))]
DAY_FIRST = CLEAN.replace("2026-03-15", "15/03/2026").replace("2026-02-01", "01.02.26")
TABS = CLEAN.replace(",", "\t").replace("\t €", ", €")


@pytest.fixture
def saved(folder):
    def saved(data: bytes, ending: str = "csv") -> str:
        path = folder / f"{uuid.uuid4().hex}.{ending}"
        path.write_bytes(data)
        return str(path)

    return saved


def loaded(connection, path: str, options: str = "") -> list:
    connection.execute("CREATE TABLE t (id int, depot text, sent date)")
    connection.execute(f"COPY t FROM '{path}' (HEADER MATCH {options})")
    return connection.execute("SELECT * FROM t ORDER BY 1").fetchall()


@pytest.mark.parametrize(
    "data, ending, encoding",
    [
        (CLEAN.replace("\n", "\r").encode(), "csv", "UTF8"),
        (CLEAN.replace("\n", "\r").strip().encode("utf-8-sig"), "csv", "utf-8"),
        (CLEAN.encode("cp1252"), "csv", "WIN1252"),
        (CLEAN.replace("\n", "\r\n").encode("utf-16"), "csv", "UTF16"),
        (CLEAN.encode("utf-16-be"), "csv", "utf-16be"),
        (gzip.compress(CLEAN.encode(), mtime=0), "csv.gz", "UTF8"),
        (
            b"".join(gzip.compress(bytes([it]), mtime=0) for it in CLEAN.encode("utf-16")),
            "CSV.GZ",
            "UTF16",
        ),
    ],
    ids=["CR", "BOM", "Windows", "Unicode", "big-endian", "gzip", "many gzips"],
)
def test_a_variant_has_the_rows_of_the_clean_file(ours, saved, data, ending, encoding):
    path = saved(data, ending)
    assert loaded(ours, path, f", ENCODING '{encoding}'") == ROWS
    ours.execute(
        f"CREATE EXTERNAL TABLE e STORED AS CSV LOCATION '{path}' OPTIONS ('encoding' '{encoding}')"
    )
    assert ours.execute("SELECT * FROM e ORDER BY 1").fetchall() == ROWS


def test_the_extension_tsv_means_tabs(ours, saved):
    assert loaded(ours, saved(TABS.encode(), "tsv")) == ROWS


@pytest.mark.parametrize(
    "data, ending, words",
    [
        (CLEAN.encode("cp1252"), "csv", "line 2 .* ENCODING 'WIN1252'"),
        (CLEAN.replace("\n", "\r\n").encode("utf-16"), "csv", "line 1 .* ENCODING 'UTF16'"),
        (DAY_FIRST.encode(), "csv", 'line 2 .* "15/03/2026" .* "sent".* DateStyle'),
        (CLEAN.replace("\n2,", '\n"2,5",').encode(), "csv", "line 3 .* decimal point"),
        (CLEAN.replace("depot,sent", "sent,depot").encode(), "csv", '"sent" where "depot"'),
        (gzip.compress(CLEAN.encode())[:-5], "csv.gz", "cut off"),
        (CLEAN.encode(), "csv.gz", "not gzip"),
    ],
    ids=["Windows", "Unicode", "day first", "comma", "swapped", "cut", "misnamed"],
)
def test_an_error_names_the_line_and_the_cause(ours, saved, data, ending, words):
    with pytest.raises(psycopg.DataError, match=f"(?s){words}"):
        loaded(ours, saved(data, ending))


@pytest.mark.parametrize("chaos", [0, 1])
def test_each_row_of_a_file_that_inflates_is_read_once(ours, saved, chaos):
    rows = "".join(f"{it},{'é' * 30},2026-01-02\n" for it in range(100_000))
    path = saved(gzip.compress(f"id,depot,sent\n{rows}".encode("latin-1")), "csv.gz")
    ours.execute(f"SET pivotwell.pivot_chaos = {chaos}")
    assert [row[0] for row in loaded(ours, path, ", ENCODING 'LATIN1'")] == [*range(100_000)]


def test_the_date_style_tells_a_load_that_the_day_comes_first(ours, saved):
    ours.execute("SET DateStyle = 'ISO, DMY'")
    assert loaded(ours, saved(DAY_FIRST.encode())) == ROWS


def test_the_date_style_holds_for_all_that_a_session_writes(ours, referee):
    def answers(connection) -> list:
        connection.execute("""CREATE TABLE t (s text, d date DEFAULT '03/04/2026');
            CREATE VIEW before AS SELECT '01/02/2026'::date AS d;
            SET DateStyle = ISO, DMY; INSERT INTO t (s) VALUES ('01/02/2026'), ('8 Jan 26'),
                ('2026-01-02'), ('Jan 8 2026'), ('13.1.2026 10:00'), ('08-Jan-26');
            INSERT INTO t VALUES ('20260102', '05/06/2026');
            CREATE VIEW after AS
                SELECT '01/02/2026'::date AS d, timestamp '13/02/2026 10:00' AS t""")
        asked = """SELECT s::date, s::timestamptz, t.d, t.d > '04/05/2026', date '13/01/2026',
            %s::date, '{01/02/2026}'::date[], before.*, after.*
            FROM t, before, after ORDER BY t.s COLLATE "C" """
        rows = connection.execute(asked, ["01/02/2026"]).fetchall()
        shown = connection.info.parameter_status("DateStyle")
        connection.execute("SET DateStyle = MDY")
        return [rows, shown, connection.execute("SELECT * FROM after").fetchall()]

    assert answers(ours) == answers(referee)


def test_lak35_an_external_table_keeps_the_date_style_that_it_was_made_with(ours, saved):
    path = saved(b"01/02/2026,01/02/2026 10:00:00.1236,01.02.26 10:00:00.000000001,{01/02/2026}\n")
    columns = "d date, t timestamptz(3), n timestamp(9), a date[]"
    for style in "DMY", "MDY":
        ours.execute(f"""SET DateStyle = {style}; CREATE EXTERNAL TABLE {style} ({columns})
            STORED AS CSV LOCATION '{path}' OPTIONS ('header' 'false')""")
    for style in "DMY", "MDY":
        ours.execute(f"SET DateStyle = {style}")
        for table, day in [("dmy", "2026-02-01"), ("mdy", "2026-01-02")]:
            rows = ours.execute(f"""SELECT d::text, t::text, n > timestamp '{day} 10:00',
                a::text FROM {table} WHERE d = '{day}'""")
            assert rows.fetchall() == [(day, f"{day} 10:00:00.124+00", True, f"{{{day}}}")]


def test_lak35_a_date_in_a_folders_name_has_the_tables_style(ours, folder):
    (day := folder / uuid.uuid4().hex / "d=01-02-2026").mkdir(parents=True)
    (day / "a.csv").write_text("id\n1\n")
    ours.execute(f"""SET DateStyle = DMY;
        CREATE EXTERNAL TABLE e (id int, d date) STORED AS CSV LOCATION '{day.parent}/'""")
    assert ours.execute("SELECT id FROM e WHERE d = '2026-02-01'").fetchall() == [(1,)]


def test_lak35_a_first_row_whose_day_comes_first_is_no_header(ours, saved):
    path = saved(b"25/01/2026\n26/01/2026\n")
    ours.execute("SET DateStyle = DMY")
    with pytest.raises(psycopg.DataError, match="may be a row"):
        ours.execute(f"CREATE EXTERNAL TABLE e (d date) STORED AS CSV LOCATION '{path}'")


@pytest.mark.parametrize("style", ["DMY", "MDY"])
@pytest.mark.parametrize("code", ["22.04.01", "MAR-01", "1-2-3", "10-MAR", "2026.04.01", "J2451"])
def test_a_code_is_not_taken_for_a_date(ours, folder, style, code):
    (named := folder / uuid.uuid4().hex / f"release={code}").mkdir(parents=True)
    (named / "a.csv").write_text(f"id,code\n1,{code}\n2,{code}\n")
    ours.execute(f"""SET DateStyle = {style};
        CREATE EXTERNAL TABLE e STORED AS CSV LOCATION '{named.parent}/'""")
    assert ours.execute("SELECT code, release FROM e").fetchall() == [(code, code)] * 2


def test_a_header_with_another_delimiter_names_it(ours, saved):
    with pytest.raises(psycopg.DataError, match="DELIMITER ';'"):
        loaded(ours, saved(b"id;depot;sent\n1;Oslo;2026-02-01\n"))


def test_a_bad_value_is_told_in_the_types_of_sql(ours, saved):
    ours.execute("CREATE TABLE t (id int, kg numeric(10, 2))")
    for line, name in [(b"x,1", "integer"), (b"1,x", r"numeric\(10, 2\)")]:
        with pytest.raises(psycopg.DataError, match=f"Its type is {name}"):
            ours.execute(f"COPY t FROM '{saved(line)}'")
