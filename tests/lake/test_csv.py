"""CSV files are matched by their headers, and their types are inferred without loss."""

import datetime
from decimal import Decimal

import pytest

from tests.bugs import known_issue
from tests.lake.conftest import assert_fails, create


@pytest.fixture
def write(tmp_path):
    return lambda **files: [(tmp_path / f"{it}.csv").write_text(files[it]) for it in files]


def test_files_are_matched_by_header(client, name, write, tmp_path):
    write(first="a,b\n1,2\n", second="b,a\n20,10\n", third="c,a,b\nx,100,200\n")
    client.execute(create(name, tmp_path, "CSV"))
    client.execute(create(f"{name}_declared (b INT, a INT)", tmp_path, "CSV"))
    client.execute(f"CREATE TABLE {name}_stored (a INT, b INT)")
    client.execute(f"COPY {name}_stored FROM '{tmp_path}' (FORMAT csv, HEADER)")
    for table in [name, f"{name}_declared", f"{name}_stored"]:
        assert client.run(f"SELECT sum(a), sum(b) FROM {table}").rows == [(111, 222)]
    write(later="b\n2000\n")
    assert client.run(f"SELECT sum(a), sum(b), max(c) FROM {name}").rows == [(111, 2222, "x")]
    write(later="a,b,c\r1,2,3\r")
    assert client.run(f"SELECT sum(a), sum(b), min(c) FROM {name}").rows == [(112, 224, "3")]
    for text in ["A,b,c\n1,2,3\n", "1,2,3\n", "a,a,b,c\n1,2,3,4\n", "a,b,c\n1,2,3\r4,5,6\n"]:
        write(later=text)
        assert_fails(client, f"SELECT count(*) FROM {name}", "22P04", "later.csv")


def test_every_part_of_a_large_file_is_matched(client, name, write, tmp_path):
    write(a="a,b,pad\n1,2,x\n", large="pad,b,a\n" + f"{'x' * 200},2,1\n" * 100_000)
    client.execute(create(f"{name} (a INT, b INT)", tmp_path, "CSV"))
    for settings in [{}, {"pivot_chaos": 3}]:
        assert client.run(f"SELECT sum(a), sum(b) FROM {name}", **settings).rows == [
            (100_001, 200_002)
        ]


def test_declared_names_may_differ_from_the_header(client, name, write, tmp_path):
    write(first="Id,Ship Mode\n1,air\n", second="Ship Mode,Id\nsea,2\n")
    client.execute(create(f"{name} (id INT, mode TEXT)", tmp_path, "CSV"))
    assert client.run(f"SELECT * FROM {name} ORDER BY 1").rows == [(1, "air"), (2, "sea")]
    assert_fails(client, create("unclear (mode TEXT, id INT)", tmp_path, "CSV"), "42703", "mode")


def test_one_file_is_loaded_by_position_as_in_postgresql(client, name, write, tmp_path):
    write(only="b,a\n1,2\n")
    client.execute(f"CREATE TABLE {name} (a INT, b INT)")
    client.execute(f"COPY {name} FROM '{tmp_path}/only.csv' (HEADER)")
    assert client.run(f"SELECT a, b FROM {name}").rows == [(1, 2)]


def test_a_load_is_in_the_time_zone_of_its_session(client, name, write, tmp_path):
    write(only="2026-01-02 01:00:00\n2026-01-02 00:00:00+00\n")
    client.execute(f"CREATE TABLE {name} (at TIMESTAMPTZ); SET TIME ZONE 'Europe/Oslo'")
    client.execute(f"COPY {name} FROM '{tmp_path}/only.csv'")
    assert client.run(f"SELECT at FROM {name}").rows == [(MIDNIGHT.replace(tzinfo=UTC),)] * 2


MIDNIGHT, UTC = datetime.datetime(2026, 1, 2), datetime.timezone.utc
INFERRED = [
    (["1234", "01234"], str),
    (["4755", "+4755"], str),
    (["1234", "12E3"], str),
    (["1.5", "00.5"], str),
    (["1", "1e+999"], str),
    (["nan", "inf"], str),
    (["1", "9" * 39], Decimal),
    (["2026-01-02", "2026-02-30"], str),
    (["2026-01-02 00:00:00", "2026-01-02 00:00:00+02"], str),
    (["-5", "9223372036854775807"], int),
    (["1", "0.30000000000000004"], float),
    (["1e-05", "1.0E10"], float),
    (["1", "12345678901234567890"], Decimal),
    (["0.5", "12345678901234567.89"], Decimal),
    (["0.5", "9007199254740993"], Decimal),
    (["TRUE", "false"], lambda text: text == "TRUE"),
    (["0001-01-01", "2026-01-02"], datetime.date.fromisoformat),
    (["2026-01-02", "9999-12-31T23:59:59.999999"], datetime.datetime.fromisoformat),
    (["2026-01-02 02:00:00+02", "2026-01-02T00:00:00Z"], lambda _: MIDNIGHT.replace(tzinfo=UTC)),
]


def test_inference_loses_nothing(client, name, write, tmp_path):
    header = ",".join(f"c{at}" for at in range(len(INFERRED)))
    first, second = (",".join(texts[row] for texts, _ in INFERRED) for row in range(2))
    write(
        first=f"n,{header}\n1,{first}\n", second=f"n,{header}\n2,{second}\n3{',-' * len(INFERRED)}"
    )
    client.execute(create(name, tmp_path, "CSV", "OPTIONS ('null' '-')"))
    _, *columns = zip(*client.run(f"SELECT * FROM {name} ORDER BY n").rows, strict=True)
    for read, (texts, kind) in zip(columns, INFERRED, strict=True):
        expected = (*map(kind, texts), None)
        assert (read, type(read[0])) == (expected, type(expected[0]))


@pytest.mark.parametrize(
    ("first", "later"),
    [("1234", "01234"), ("0.5", "9007199254740993"), ("2026-01-02", "2026-01-02 10:00:00")],
)
def test_a_later_value_that_its_inferred_type_would_change(
    client, name, write, tmp_path, first, later
):
    write(first=f"v\n{first}\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(later=f"v\n{later}\n")
    assert_fails(client, f"SELECT v FROM {name}", "22P02", later, "later.csv", "Declare")


@pytest.mark.parametrize("columns", ["", "(id INT, item TEXT)"])
@pytest.mark.parametrize(
    ("rows", "option", "items"),
    [
        ('1,5" pipe\n2,6" pipe\n', "'quote' '`'", ['5" pipe', '6" pipe']),
        ('1,"a \\"big\\" box"\n', "'escape' '\\'", ['a "big" box']),
    ],
)
def test_a_stray_quote_loses_nothing(client, name, write, tmp_path, columns, rows, option, items):
    write(first=f"id,item\n{rows}")
    client.execute(create(f"{name} {columns}", tmp_path, "CSV"))
    assert_fails(client, f"SELECT count(*) FROM {name}", "22P04", "line 2", "quote")
    client.execute(create(f"{name}_told {columns}", tmp_path, "CSV", f"OPTIONS ({option})"))
    assert [row[1] for row in client.run(f"SELECT * FROM {name}_told ORDER BY id").rows] == items


@pytest.mark.parametrize("delimiter", [";", "\\t", "|"])
@pytest.mark.parametrize(
    ("text", "columns", "options"),
    [
        ("id;kg\n1;5\n", "", ""),
        ('"id";"kg"\r\n"1";"5"\r\n', "", ""),
        ("id;town, county\n1;Oslo, Oslo\n", "", ""),
        ("id;kg\n1;5\n", "(id INT, kg INT)", ""),
        ("1;5\n", "", "'header' 'false'"),
    ],
)
def test_f46_another_delimiter_is_named(
    client, name, write, tmp_path, delimiter, text, columns, options
):
    write(only=text.replace(";", delimiter.replace("\\t", "\t")))
    statement = create(f"{name} {columns}", tmp_path, "CSV", f"OPTIONS ({options})" * bool(options))
    assert_fails(client, statement, "22P04", f"DELIMITER '{delimiter}'", "only.csv")
    options = ", ".join(filter(None, [options, f"'delimiter' '{delimiter}'"]))
    client.execute(create(f"{name} {columns}", tmp_path, "CSV", f"OPTIONS ({options})"))
    [(first, _)] = client.run(f"SELECT * FROM {name}").rows
    assert first == 1


@pytest.mark.parametrize(
    "text", ["id;kg\n1;5\nTotal\n", "id;kg\n1;5\n2;6;\n", "sep=;\nid;kg;day\n1;5;2\n"]
)
def test_f46_an_odd_line_does_not_hide_the_delimiter(client, name, write, tmp_path, text):
    write(only=text)
    assert_fails(client, create(name, tmp_path, "CSV"), "22P04", "DELIMITER ';'")


def test_f46_a_load_names_the_delimiter(client, name, write, tmp_path):
    write(only="id;kg\n1;5\n")
    client.execute(f"CREATE TABLE {name} (id INT, kg INT)")
    load = f"COPY {name} FROM '{tmp_path}/only.csv' (HEADER)"
    assert_fails(client, load, "22P04", "line 2", "DELIMITER ';'")


@pytest.mark.parametrize(
    ("text", "columns", "clauses"),
    [
        ("tags\na;b\n", "", ""),
        ('"x;y"\n"a;b"\n', "", ""),
        ("x;y\na;b\n", "(line TEXT)", ""),
        ("x;y\na;b\n", "", "OPTIONS ('delimiter' ',')"),
    ],
)
def test_f46_one_column_may_hold_semicolons(client, name, write, tmp_path, text, columns, clauses):
    write(only=text)
    client.execute(create(f"{name} {columns}", tmp_path, "CSV", clauses))
    assert client.run(f"SELECT * FROM {name}").rows == [("a;b",)]


ALL_QUOTED = '"kg","day","note"\n"9.5","2026-01-02","a"\n"","",""\n"10.5","2026-01-10","b"\n'


@pytest.mark.parametrize("columns", ["", "(kg FLOAT8, day DATE, note TEXT)"])
@pytest.mark.parametrize("null", ["", "NA"])
def test_f47_a_quoted_null_makes_no_text_column(client, name, write, tmp_path, columns, null):
    write(only=ALL_QUOTED.replace('"",', f'"{null}",'))
    client.execute(create(f"{name} {columns}", tmp_path, "CSV", f"OPTIONS ('null' '{null}')"))
    assert client.run(f"SELECT max(kg), max(day), count(kg), min(note) FROM {name}").rows == [
        (10.5, datetime.date(2026, 1, 10), 2, "")
    ]


def test_f47_a_load_takes_force_null(client, name, write, tmp_path):
    write(only=ALL_QUOTED)
    client.execute(f"CREATE TABLE {name} (kg FLOAT8, day DATE, note TEXT)")
    load = f"COPY {name} FROM '{tmp_path}/only.csv' (HEADER"
    assert_fails(client, f"{load}, FORCE_NULL (day))", "22P02", "line 3", 'FORCE_NULL ("kg")')
    assert_fails(client, f"{load}, FORCE_NULL (tons))", "42P10", "tons")
    client.execute(f"{load}, FORCE_NULL (KG, day))")
    client.execute(f"{load}, FORCE_NULL (kg, day, note))")
    counts = f"SELECT count(*), count(kg), count(day), count(note) FROM {name}"
    assert client.run(counts).rows == [(6, 4, 4, 5)]


@pytest.mark.parametrize(
    ("fields", "odd"),
    [
        (["9.5", "n/a", "10.5"], "n/a"),
        (["NA", "NA", "NA", "7"], "NA"),
        (["kg", "9.5", "10.5", "Total"], "kg"),
        (["9.5", '"1,200.25"'], "1,200.25"),
        (['"9,5"', '"10,5"'], "9,5"),
        (["02/01/2026", "01/12/2026"], "02/01/2026"),
        (["2 Jan 2026", "1 Dec 2026"], "2 Jan 2026"),
        (["2026-01-02", "NULL"], "NULL"),
        (["9.5", "10.5", "#DIV/0!"], "#DIV/0!"),
        (["9.5", "10.5", "+5.5"], "+5.5"),
        (["9.5", "10.5", "5."], "5."),
        (["9", "10", "\N{MINUS SIGN}3"], "\N{MINUS SIGN}3"),
        (["9", '"1,20,000"'], "1,20,000"),
        (["9/1/26", "10/1/26"], "9/1/26"),
        (["02-Jan-26", "01-Dec-26"], "02-Jan-26"),
        (['"Jan 2, 2026"', '"December 1, 2026"'], "Jan 2, 2026"),
        (["2026/9/1", "2026/10/01"], "2026/9/1"),
        (["2026-01-02 10:00", "2026-01-02 9:00"], "2026-01-02 9:00"),
        (["10:00", "9:00"], "9:00"),
        (["09:00 PM", "10:00 AM"], "09:00 PM"),
        (["9%", "10%"], "9%"),
        (["$9", "$10"], "$9"),
        (['"9,50 €"', "10 €"], "9,50 €"),
        (["9 kg", "10 kg"], "9 kg"),
        (["9", "<0.1"], "<0.1"),
        (["9", "about 10"], "about 10"),
        (["9.5", "100.75-"], "100.75-"),
        (["9", '"(1,200.00)"'], "(1,200.00)"),
        (["900", "1 200"], "1 200"),
        (["९", "१२"], "९"),
    ],
)
def test_f48_numbers_and_dates_are_not_taken_for_text(client, name, write, tmp_path, fields, odd):
    other = "1,1.5,true,2026-01-02,2026-01-02 10:00:00Z,12345678901234567.89"
    write(**{f"f{at}": f"Id,b,c,d,e,f,v\n{other},{it}\n" for at, it in enumerate(fields)})
    error = assert_fails(client, create(name, tmp_path, "CSV"), "22P02", 'column "v"', f'"{odd}"')
    client.execute(create(f"{name} {error.split('in queries: ')[1]}", tmp_path, "CSV"))
    found = client.run(f"SELECT * FROM {name}").rows
    assert sorted(row[-1] for row in found) == sorted(it.strip('"') for it in fields)


@pytest.mark.parametrize("number", ["1e-05", "1.5E+10", ".5"])
def test_f48_a_word_is_noticed_also_before_the_numbers(client, name, write, tmp_path, number):
    write(only=f"v\nn/a\n9.5\n{number}\n")
    assert_fails(client, create(name, tmp_path, "CSV"), "22P02", '"n/a"')


@pytest.mark.parametrize(
    "fields",
    [
        ["f", "m", "f"],
        ["12", "12B", "n/a"],
        ["S", "M", "L", "42"],
        ["1.2.3", "1.2"],
        ["192.168.100.5", "192.168.100.17"],
        ["555.123.4567"],
        ["1.100.0", "1.101.2"],
        ["12-34-5678"],
        ["10 Main 1234"],
        ["+4755", "+4766"],
        ["555 123 456", "555 123 457"],
        ["09:00", "10:00", "closed"],
        ["2026/09/01", "2026/10/01"],
    ],
)
def test_f48_codes_stay_text(client, name, write, tmp_path, fields):
    write(only="\n".join(["v", *fields]))
    client.execute(create(name, tmp_path, "CSV"))
    assert sorted(client.run(f"SELECT v FROM {name}").rows) == sorted((it,) for it in fields)


@pytest.mark.parametrize(
    ("rows", "columns"),
    [
        ("(1, 100), (2, 200)", ""),
        ("(1, 100), (2, 200)", "(id INT, kg INT)"),
        ("('AMS', 1.5), ('OSL', 2)", ""),
        ("('AMS', 7)", ""),
        ("(NULL, true), (1, false)", ""),
        ("('AMS', DATE '2026-03-01'), ('OSL', NULL)", ""),
        ("('01234'), ('05678')", ""),
        ("('AMS', 'north'), ('OSL', 'north')", ""),
        ("('AMS', NULL), ('OSL', 2)", "(depot TEXT, kg INT)"),
        ("('AMS'), ('OSL')", "(depot TEXT)"),
    ],
)
def test_led2_a_first_row_is_not_taken_for_a_header(client, name, tmp_path, rows, columns):
    client.execute(f"COPY (VALUES {rows}) TO '{tmp_path}/x.csv'")
    statement = create(f"{name} {columns}", tmp_path, "CSV")
    assert_fails(client, statement, "22P04", "x.csv", "('header' 'false')")
    client.execute(f"{statement} OPTIONS ('header' 'false')")
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(rows.count("("),)]


@pytest.mark.parametrize(
    ("text", "columns", "clauses"),
    [
        ("id,2025\n1,5\n", "", ""),
        (",t\n0,1.5\n", "", ""),
        ("q1,q22\nyes,no\n", "", ""),
        ("Depot Name,Town\nAMS,Amsterdam\n", "(depot TEXT, city TEXT)", ""),
        ("Key,Town\n1,Amsterdam\n", "(id INT, city TEXT)", ""),
        ("2025,2026\n1,5\n", '("2025" INT, "2026" INT)', ""),
        ("2025,2026\n1,5\n", "", "OPTIONS ('header' 'true')"),
    ],
)
def test_a_header_that_shows_itself_is_one(client, name, write, tmp_path, text, columns, clauses):
    write(only=text)
    client.execute(create(f"{name} {columns}", tmp_path, "CSV", clauses))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(1,)]


@pytest.mark.parametrize("below", ["", "/scans.csv"])
def test_lak5_a_folders_mark_hides_no_files(lake, client, name, below):
    for key, text in [("scans.csv", b""), ("scans.csv/part-0.csv", b"id\n1\n2\n")]:
        lake.store.client.put_object(Bucket="lake", Key=f"open/{name}/{key}", Body=text)
    location = f"s3://lake/open/{name}{below}"
    client.execute(f"{create(name, location, 'CSV')}; CREATE TABLE {name}_s (id INT)")
    client.execute(f"COPY {name}_s FROM '{location}' (FORMAT csv, HEADER)")
    for table in (name, f"{name}_s"):
        assert client.run(f"SELECT count(*) FROM {table}").rows == [(2,)]


def test_led5_a_file_that_has_lost_even_its_header(client, name, folder):
    folder("a.csv", b"kg\n1\n")
    folder("b.csv", b"kg\n10\n")
    client.execute(f"{create(name, folder.location, 'CSV')}; CREATE TABLE {name}_s (kg INT)")
    folder("b.csv", b"")
    load = f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER)"
    for sql in (f"SELECT sum(kg) FROM {name}", load):
        assert_fails(client, sql, "22P04", "b.csv")


def test_empty_parts_of_a_finished_job_and_marks_are_read(client, name, folder):
    folder("day=1/part-00000-a-c000.csv", b"kg\n1\n")
    for empty in ("_SUCCESS", "day=1/part-00001-a-c000.csv", "DONE"):
        folder(empty, b"")
    for table, below in [(name, ""), (f"{name}_day", "/day=1")]:
        client.execute(create(table, folder.location + below, "CSV"))
        assert client.run(f"SELECT kg FROM {table}").rows == [(1,)]


@pytest.mark.parametrize("header", ["column_1,column_2\n", ""])
@pytest.mark.parametrize(
    ("later", "query", "answer"),
    [("100", "max(column_2)", 100), ("100", "sum(column_2)", 109), ("x1", "max(column_2)", "x1")],
)
def test_lak4_a_column_that_was_empty_gets_its_type(
    client, name, write, tmp_path, header, later, query, answer
):
    write(a=f"{header}1,\n")
    client.execute(create(name, tmp_path, "CSV", f"OPTIONS ('header' '{bool(header)}')"))
    assert client.run(f"SELECT * FROM {name}").rows == [(1, None)]
    write(b=f"{header}2,9\n3,{later}\n")
    assert client.run(f"SELECT {query} FROM {name}").rows == [(answer,)]


def test_lak4_numbers_beyond_the_survey_are_not_text(client, name, write, tmp_path):
    start = "pad,toll\n" + f"{'x' * 999},\n" * 1100
    write(long=f"{start}x,free\n", **{f"f{at}": "pad,toll\nx,\n" for at in range(63)})
    client.execute(create(f"{name}_words", tmp_path, "CSV"))
    assert client.run(f"SELECT max(toll) FROM {name}_words").rows == [("free",)]
    write(long=f"{start}x,9\nx,100\n")
    client.execute(create(name, tmp_path, "CSV"))
    assert_fails(client, f"SELECT max(toll) FROM {name}", "22P02", "long.csv", "Declare")


@pytest.mark.parametrize("columns", ["*", "id, kg"])
def test_lak10_a_new_column_joins_its_table(client, name, folder, columns):
    folder("a.csv", b"id\n1\n")
    client.execute(create(name, folder.location, "CSV"))
    client.execute(create(f"{name}_declared (id INT)", folder.location, "CSV"))
    folder("b.csv", b"kg,id\n1.5,2\n")
    assert client.run(f"SELECT {columns} FROM {name} ORDER BY id").rows == [(1, None), (2, 1.5)]
    assert client.run(f"SELECT * FROM {name}_declared ORDER BY id").rows == [(1,), (2,)]


@pytest.mark.parametrize("header", [b"id\n", b""])
def test_lak11_folders_become_columns(client, name, folder, header):
    folder("depot=OSL/_shift=1/a.csv", header + b"1\n")
    options, columns = f"OPTIONS ('header' '{bool(header)}')", "(depot TEXT, key INT, _shift INT)"
    client.execute(create(name, folder.location, "CSV", options))
    client.execute(create(f"{name}_declared {columns}", folder.location, "CSV", options))
    folder("DEPOT=__HIVE_DEFAULT_PARTITION__/_shift=2/a.csv", header + b"2\n")
    client.execute(f"CREATE TABLE {name}_s {columns}")
    client.execute(f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER {bool(header)})")
    assert client.run(f"SELECT * FROM {name} ORDER BY 1").rows == [(1, "OSL", 1), (2, None, 2)]
    for table in (f"{name}_declared", f"{name}_s"):
        assert client.run(f"SELECT * FROM {table} ORDER BY 2").rows == [("OSL", 1, 1), (None, 2, 2)]


def test_lak11_a_folders_column_does_not_rename_a_field(client, name, folder):
    folder("day=7/a.csv", b"id,v\n1,100\n")
    either = create(f"{name} (id INT, day INT)", folder.location, "CSV")
    assert_fails(client, either, "22P04", '"day"', "a.csv")
    client.execute(create(f"{name} (id INT, day INT, v INT)", folder.location, "CSV"))
    assert client.run(f"SELECT * FROM {name}").rows == [(1, 7, 100)]
    client.execute(f"CREATE TABLE {name}_s (id INT, day INT)")
    assert_fails(client, f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER)", "22P04")


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
def test_n33_a_load_names_the_line_of_any_bad_value(client, name, tmp_path, zone):
    client.execute(f"SET TimeZone = '{zone}'")
    for kind, good, bad, sqlstate in [
        ("date", "2026-03-14", "2026-02-30", "22008"),
        ("timestamp(0)", "2026-03-14 09:00+02", "soon", "22007"),
        ("timestamptz", "2026-03-14 09:00", "2026-03-14 25:00", "22008"),
        ("time", "09:00", "9h", "22007"),
        ("interval", "1 day", "a while", "22007"),
        ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "a0ee", "22P02"),
        ("jsonb", "[1]", "[1", "22P02"),
        ("int[]", "{1}", "{x}", "22P02"),
        ("date[]", "{2026-03-14}", "{2026-13-14}", "22008"),
        ("varchar(3)", "abc  ", "abcd", "22001"),
        ("char(3)", "a", "abcd", "22001"),
        ("int NOT NULL", "1", "", "23502"),
    ]:
        (tmp_path / "a.csv").write_text(f'"two\nlines",{good}\nx,{bad}\nx,{good}\n')
        client.execute(f"CREATE OR REPLACE TABLE {name} (note TEXT, v {kind})")
        assert_fails(client, f"COPY {name} FROM '{tmp_path}/a.csv'", sqlstate, "line 3 of", '"v"')


def test_n33_an_extension_tells_an_external_tables_format(client, name, tmp_path):
    for number, path in enumerate(["a.csv", "b.TSV", "c.parquet", "d/"]):
        header = "(HEADER)" if number < 2 else ""
        client.execute(f"COPY (SELECT 1 AS id, 'a,b' AS s) TO '{tmp_path}/{path}' {header}")
        client.execute(f"CREATE OR REPLACE EXTERNAL TABLE {name} LOCATION '{tmp_path}/{path}';")
        assert client.run(f"SELECT id, s FROM {name}").rows == [(1, "a,b")]
    sql = f"CREATE EXTERNAL TABLE {name}_x (stored INT) LOCATION '{tmp_path}/e.xlsx' -- none"
    assert_fails(client, sql, "0A000", "STORED AS PARQUET")


def test_n43_unnamed_columns_are_matched_in_their_order(client, name, write, tmp_path):
    write(a="id,kg,,\n1,5,7,8\n", b=",,kg,id\n70,80,50,10\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(c="id,kg,,,\n2,6,,,9\n")
    found = client.run(f"SELECT * FROM {name} ORDER BY id").rows
    assert found == [(1, 5, 7, 8, None), (2, 6, None, None, 9), (10, 50, 70, 80, None)]
    assert client.run(f"SELECT sum(unnamed_2) FROM {name}").rows == [(88,)]


@pytest.mark.parametrize("title", ["Report\n", "Report,,,\n,,,\n", "Report,by Ada,,\n", "\n"])
def test_n43_a_title_is_not_taken_for_the_header(client, name, write, tmp_path, title):
    write(a=f"{title}depot,region,kind,note\nOSL,north,hub,new\n")
    assert_fails(client, create(name, tmp_path, "CSV"), "22P04", "a.csv", "title")


def test_lak18_a_folder_does_not_replace_a_renamed_field(client, name, folder):
    folder("day=2026-01-01/a.csv", b"ID,Scanned At\n1,2026-01-01 09:30:00\n")
    assert_fails(client, create(f"{name} (id INT, day TIMESTAMP)", folder.location, "CSV"), "22P04")
    client.execute(create(f"{name} (parcel INT, day TIMESTAMP)", folder.location, "CSV"))
    assert client.run(f"SELECT day::text FROM {name}").rows == [("2026-01-01 09:30:00",)]


@pytest.mark.parametrize("columns", ["", "(id INT)"])
def test_lak19_no_table_is_made_of_folders_that_scans_pass_over(client, name, folder, columns):
    folder("_day=1/a.csv", b"id,_day\n1,1\n")
    assert_fails(client, create(f"{name} {columns}", folder.location, "CSV"), "42809", "_day=")


def test_lak20_an_ambiguous_new_column_fails_only_its_readers(client, name, write, tmp_path):
    write(a="id,r\n1,\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(b="id,r,x\n2,,9%\n")
    assert client.run(f"SELECT sum(id), max(r) FROM {name}").rows == [(3, None)]
    assert_fails(client, f"SELECT max(x) FROM {name}", "22P02", '"x"', "b.csv")


def test_lak20_a_view_follows_a_column_that_was_empty(client, name, write, tmp_path):
    write(a="id,r\n1,\n")
    client.execute(create(name, tmp_path, "CSV"))
    client.execute(f"CREATE VIEW {name}_v AS SELECT * FROM {name}")
    write(b="id,r\n2,9\n")
    assert client.run(f"SELECT sum(id) FROM {name}_v").rows == [(3,)]


def test_lak20_views_of_views_follow_a_first_type_and_no_other(client, name, write, tmp_path):
    write(a="id,r,note\n1,,x\n")
    client.execute(create(name, tmp_path, "CSV"))
    client.execute(f"CREATE VIEW {name}_v AS SELECT r AS toll, note FROM {name}")
    client.execute(f"CREATE VIEW {name}_w AS SELECT max(toll), array_agg(toll) FROM {name}_v")
    write(b="id,r,note\n2,9,y\n3,100,z\n")
    assert client.run(f"SELECT coalesce(max, 0) FROM {name}_w").rows == [(100,)]
    types = f"SELECT data_type FROM information_schema.columns WHERE table_name = '{name}_v'"
    assert sorted(client.run(types).rows) == [("bigint",), ("text",)]
    write(a="id,r,note\n1,,5\n", b="id,r,note\n2,9,6\n")
    client.execute(create(name, tmp_path, "CSV").replace("CREATE", "CREATE OR REPLACE"))
    assert_fails(client, f"SELECT note FROM {name}_v", "42804")


@pytest.mark.parametrize("is_seen_between", [False, True])
@pytest.mark.parametrize("later", ["toll_eur", "fee", "Toll"])
def test_lak20_an_added_column_that_may_be_renamed_fails_only_its_readers(
    client, name, write, tmp_path, is_seen_between, later
):
    write(a="id\n1\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(b="id,toll\n2,5\n")
    if is_seen_between:
        client.run(f"SELECT * FROM {name}")
    write(c=f"id,{later}\n3,9\n")
    assert client.run(f"SELECT sum(id) FROM {name}").rows == [(6,)]
    assert_fails(client, f"SELECT sum(toll) FROM {name}", "22P04" if is_seen_between else "42703")
    assert_fails(client, f'SELECT sum("{later}") FROM {name}', "42703")
    for sql in (f"SELECT * FROM {name}", create(f"{name}_late", tmp_path, "CSV")):
        assert_fails(client, sql, "22P04", "c.csv", '"toll"', "declare both")
    client.execute(create(f'{name}_both (id INT, toll INT, "{later}" INT)', tmp_path, "CSV"))
    rows = client.run(f"SELECT * FROM {name}_both ORDER BY id").rows
    assert rows == [(1, None, None), (2, 5, None), (3, None, 9)]
    write(c="3,9\n")
    assert_fails(client, f"SELECT count(*) FROM {name}", "22P04", "c.csv")


@pytest.mark.parametrize("pattern", ["scans{}.dat", "00000{}_0"])
def test_lak21_an_emptied_file_is_told_by_its_neighbours(client, name, folder, pattern):
    for number in (0, 1):
        folder(pattern.format(number), b"v\n1\n")
    folder("DONE", b"")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT sum(v) FROM {name}").rows == [(2,)]
    folder(pattern.format(1), b"")
    assert_fails(client, f"SELECT sum(v) FROM {name}", "22P04", pattern.format(1))


def test_lak22_a_first_value_fails_no_query_of_other_columns(client, name, write, tmp_path):
    write(a="toll,id,day\n,1,\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(b="toll,id,day\n9,2,2026-01-01\n")
    for query in ("count(*) FROM {}", "max(id) FROM {}", "id FROM {} WHERE id = 2"):
        assert client.run(f"SELECT {query.format(name)}").rows == [(2,)]
    assert client.run(f"SELECT max(toll) FROM {name}").rows == [(9,)]


@pytest.mark.parametrize(
    ("given", "own"),
    [
        ("north", "south"),
        ("1", "2"),
        ("1", ""),
        ("2026-03-01", "2026-03-02"),
        ("2026-03-01", "2026-01-03"),
        ("2026-03-03", "2026-03-15"),
        ("20260301", "20260302"),
        ("5", "-5"),
        ("A1", "B1"),
        ("東京", "大阪"),
        ("__HIVE_DEFAULT_PARTITION__", "x"),
    ],
)
def test_lak3_a_field_that_contradicts_its_folder(client, name, folder, given, own):
    folder(f"k={given}/a.csv", b"id\n1\n")
    client.execute(create(name, folder.location, "CSV"))
    folder(f"k={given}/a.csv", f"id,k\n1,{own}\n".encode())
    client.execute(create(f"{name}_late", folder.location, "CSV"))
    client.execute(f"CREATE TABLE {name}_s (id INT, k TEXT)")
    for sql in (
        f"SELECT k FROM {name}",
        f"SELECT id FROM {name}_late WHERE k IS NULL",
        f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER)",
    ):
        assert_fails(client, sql, "42809", "line 2", "a.csv", '"k"')
    assert client.run(f"SELECT sum(id) FROM {name}").rows == [(1,)]
    client.execute(create(f"{name}_own (id INT, own TEXT)", folder.location, "CSV"))
    assert client.run(f"SELECT own FROM {name}_own").rows == [(own or None,)]


@pytest.mark.parametrize(
    ("given", "own"),
    [
        ("03", "3"),
        ("3", "03"),
        ("1.0", "1"),
        ("True", "true"),
        ("a%20b%2Fc", "a b/c"),
        ("heavy", "900"),
        ("2026-03", "2026-03-14"),
        ("20260314", "2026-03-14"),
        ("2026-03-14", "2026-03-14 09:30:00"),
        ("2026-03-14", "2026-03-14 09:30"),
        ("2026-03-14", "2026/03/14"),
        ("__HIVE_DEFAULT_PARTITION__", ""),
        ("nan", ""),
    ],
)
def test_lak3_a_field_that_agrees_with_its_folder(client, name, tmp_path, given, own):
    (tmp_path / f"k={given}").mkdir()
    (tmp_path / f"k={given}/a.csv").write_text(f"id,k\n1,{own}\n")
    client.execute(create(name, tmp_path, "CSV"))
    client.execute(f"CREATE TABLE {name}_s AS SELECT * FROM {name}")
    client.execute(f"COPY {name}_s FROM '{tmp_path}/' (FORMAT csv, HEADER)")
    assert client.run(f"SELECT k::text FROM {name}_s").rows == [(own or None,)] * 2


def test_lak3_a_folder_may_spell_its_value_otherwise(client, name, tmp_path):
    pairs = [
        ("New+York", "New York"),
        ("new_york", "New York"),
        ("us", "US"),
        ("Zu\N{COMBINING DIAERESIS}rich", "Zürich"),
        ("a%2Fb", "a%2Fb"),
        ("03", "March"),
        ("Mar", "3"),
        ("14", "2026-03-14"),
        ("2026", "2026-03"),
        ("202603", "2026-03"),
        ("2026-03", "202603"),
        ("2026-03", "20260314"),
        ("2026-03-01", "01-Mar-2026"),
        ("2026-03-01", "3/1/26"),
        ("NA", ""),
        ("unknown", "void"),
        ("void", "void"),
        ("__HIVE_DEFAULT_PARTITION__", "\\N"),
    ]
    for at, (given, own) in enumerate(pairs):
        (tmp_path / f"k={given}").mkdir(exist_ok=True)
        (tmp_path / f"k={given}/{at}.csv").write_text(f"id,k\n{at},{own}\n")
    columns = "(id INT, k TEXT)"
    client.execute(create(f"{name} {columns}", tmp_path, "CSV", "OPTIONS ('null' 'void')"))
    client.execute(f"CREATE TABLE {name}_s {columns}")
    client.execute(f"COPY {name}_s FROM '{tmp_path}/' (FORMAT csv, HEADER, NULL 'void')")
    expected = [(None if own == "void" else own,) for _, own in pairs]
    for table in (name, f"{name}_s"):
        assert client.run(f"SELECT k FROM {table} ORDER BY id").rows == expected


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("word", ["n/a", "NULL", "-", "#N/A", "\\N"])
def test_lak4_a_placeholder_does_not_make_numbers_text(
    client, name, write, tmp_path, word, is_first
):
    write(a=f"id,toll\n1,{word * is_first}\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(b=f"id,toll\n2,{word}\n")
    assert client.run(f"SELECT max(toll) FROM {name}").rows == [(word,)]
    write(c="id,toll\n3,9\n4,100\n")
    assert_fails(client, f"SELECT max(toll) FROM {name}", "22P02", "c.csv", "'null'")
    assert client.run(f"SELECT sum(id) FROM {name}").rows == [(10,)]
    client.execute(create(f"{name}_told", tmp_path, "CSV", f"OPTIONS ('null' '{word}')"))
    assert client.run(f"SELECT max(toll) FROM {name}_told").rows == [(100,)]


@pytest.mark.parametrize(("first", "later", "least"), [("NaN", "9", 9.0), ("n/a", "A7", "A7")])
def test_lak4_a_type_holds_the_earlier_values_too(
    client, name, write, tmp_path, first, later, least
):
    write(a=f"id,toll\n1,{first}\n")
    client.execute(create(name, tmp_path, "CSV"))
    write(b=f"id,toll\n2,{later}\n")
    assert client.run(f"SELECT min(toll), count(toll) FROM {name}").rows == [(least, 2)]


@pytest.mark.parametrize(
    ("first", "later"), [("None\nUnknown\nNone", "4"), ("#general", "2024"), ("👍\n🎉", "100")]
)
def test_lak4_a_number_among_categories_is_text(client, name, write, tmp_path, first, later):
    write(a=f"k\n{first}\n")
    client.execute(create(name, tmp_path, "CSV", "OPTIONS ('header' 'true')"))
    write(b=f"k\n{later}\n")
    expected = sorted((it,) for it in [*first.split(), later])
    assert sorted(client.run(f"SELECT k FROM {name}").rows) == expected


def test_lak4_marks_of_several_kinds_do_not_make_numbers_text(client, name, write, tmp_path):
    write(a="id,k\n1,n/a\n2,-\n3,#REF!\n4,9\n5,100\n")
    assert_fails(client, create(name, tmp_path, "CSV"), "22P02", '"n/a"')
    write(a="id,k\n1,None\n2,Unknown\n3,None\n4,4\n")
    client.execute(create(name, tmp_path, "CSV"))
    assert client.run(f"SELECT count(DISTINCT k) FROM {name}").rows == [(3,)]


@pytest.mark.parametrize("other", [("DONE", b""), ("late.csv", b"id\n0\n")])
def test_lak23_a_file_beside_hidden_partitions_hides_no_rows(client, name, folder, other):
    folder("_day=1/a.csv", b"id\n1\n")
    folder("_day=2/a.csv", b"id\n10\n")
    folder(*other)
    client.execute(create(f"{name} (id INT, _day INT)", folder.location, "CSV"))
    client.execute(f"CREATE TABLE {name}_s (id INT, _day INT)")
    client.execute(f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER)")
    for table in (name, f"{name}_s"):
        assert client.run(f"SELECT sum(id * _day) FROM {table}").rows == [(21,)]


def test_lak23_a_mark_hides_no_inferred_partition(client, name, folder):
    folder("_day=2/a.csv", b"id\n1\n")
    folder("DONE", b"")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT * FROM {name}").rows == [(1, 2)]


@pytest.mark.parametrize("text", [b"\n", b"Sun Mar  1 09:30:00 UTC 2026\n"])
def test_lak23_a_mark_with_bytes_does_not_stand_in_for_the_partitions(client, name, folder, text):
    folder("_day=2/a.csv", b"id\n1\n")
    folder("DONE", text)
    client.execute(f"CREATE TABLE {name}_s (id INT)")
    load = f"COPY {name}_s FROM '{folder.location}/' (FORMAT csv, HEADER)"
    for sql in (create(name, folder.location, "CSV"), load):
        assert_fails(client, sql, "22P04", "DONE")


def test_lak29_data_that_is_named_as_a_mark_reveals_no_hidden_folder(client, name, folder):
    folder("month_end", b"id\n1\n")
    folder("_tmp=1/month_end", b"id\n9\n")
    assert_fails(client, create(name, folder.location, "CSV"), "22P04", "month_end", "_tmp=1")


def test_lak23_a_load_of_parquet_enters_its_columns_folders(client, name, folder):
    folder("_day=2/a.parquet")
    folder("late.parquet")
    client.execute(f"CREATE TABLE {name} (id INT, _day INT); COPY {name} FROM '{folder.location}/'")
    assert client.run(f"SELECT * FROM {name} ORDER BY 2").rows == [(1, 2), (1, None)]


@pytest.mark.parametrize("files", [["scans.dat"], ["000000_0"], ["SCANS"], ["north", "south"]])
def test_lak24_an_emptied_file_needs_no_twin(client, name, folder, files):
    for file in files:
        folder(file, b"id\n1\n")
    folder("JOB_DONE", b"")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(len(files),)]
    folder(files[0], b"")
    assert_fails(client, f"SELECT count(*) FROM {name}", "22P04", files[0])


def test_lak24_nor_does_one_of_another_extension(client, name, write, tmp_path):
    write(a="id\n1\n")
    (tmp_path / "b.dat").write_text("id\n2\n")
    client.execute(create(name, tmp_path, "CSV"))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(2,)]
    (tmp_path / "b.dat").write_text("")
    assert_fails(client, f"SELECT count(*) FROM {name}", "22P04", "b.dat")


def test_lak24_a_file_that_is_the_location_is_no_mark(client, name, folder):
    folder("week_end", b"id\n1\n")
    client.execute(create(name, f"{folder.location}/week_end", "CSV"))
    folder("week_end", b"")
    # In a bucket, such an object may stand for an empty folder.
    sqlstate = "58P01" if folder.location.startswith("s3:") else "22P04"
    assert_fails(client, f"SELECT count(*) FROM {name}", sqlstate, "week_end")


@pytest.mark.parametrize("mark", ["load.trg", "NO_DATA", "trigger"])
def test_lak24_a_mark_is_no_emptied_file(client, name, folder, mark):
    folder("d=1/000000_0", b"id\n1\n")
    for empty in ("d=1/go", f"d=1/{mark}", f"d=2/{mark}"):
        folder(empty, b"")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT * FROM {name}").rows == [(1, 1)]
    client.execute(f"CREATE TABLE {name}_s (id INT)")
    load = f"COPY {name}_s FROM '{folder.location}/d=2/' (FORMAT csv, HEADER)"
    if folder.location.startswith("s3:"):
        assert_fails(client, load, "58P01", "no CSV files")
    else:
        client.execute(load)


def test_lak25_a_folders_column_is_not_read_from_another_field(client, name, folder):
    folder("region=north/a.csv", b"Scan ID,Weight,Note\n1,5,fragile\n")
    client.execute(create(f"{name} (scan_id INT, weight INT, region TEXT)", folder.location, "CSV"))
    assert_fails(client, f"SELECT region FROM {name}", "42809", '"region"')


@pytest.mark.parametrize("title", ["Report,\n,\n", "# Exported: 2026-03-01\n", "sep=,\n", "A,B\n"])
def test_n43_a_title_is_named_where_columns_are_declared(client, name, write, tmp_path, title):
    write(a=f"{title}Depot Name,region\nOSL,north\n")
    columns = "(depot_name TEXT, region TEXT)"
    client.execute(f"CREATE TABLE {name}_s {columns}")
    for sql in (
        create(f"{name} {columns}", tmp_path, "CSV"),
        create(f"{name} {columns}", tmp_path, "CSV", "OPTIONS ('header' 'true')"),
        f"COPY {name}_s FROM '{tmp_path}/a.csv' (HEADER)",
    ):
        assert_fails(client, sql, "22P04", "a.csv", "title", "Remove")


def test_n43_a_line_of_spaces_is_no_row(client, name, write, tmp_path):
    write(a="id\tkg\n1\t5\n  \n\t\n2\t6\n ")
    client.execute(create(name, tmp_path, "CSV", "OPTIONS ('delimiter' '\t')"))
    assert client.run(f"SELECT count(*), sum(kg) FROM {name}").rows == [(3, 11)]


def test_led19_a_placeholder_does_not_make_a_row_a_header(client, name, write, tmp_path):
    for rows in ("n/a,1\n5,2\n", "1,infinity\n2,2024-01-01\n"):
        write(a=rows)
        assert_fails(client, create(name, tmp_path, "CSV"), "22P04", "may be a row")
    write(a="missing,unknown\n5,2\n")
    client.execute(create(name, tmp_path, "CSV"))
    assert client.run(f"SELECT missing FROM {name}").rows == [(5,)]


def test_lak11_a_folder_names_a_field_with_spaces_around(client, name, folder):
    folder("a.csv", b"id, k\n1, 5\n")
    folder("k=7/b.csv", b"id\n2\n")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT * FROM {name} ORDER BY 1").rows == [(1, 5), (2, 7)]


@pytest.mark.parametrize(
    ("rows", "columns"),
    [
        ("('Hull', NULL), ('Leeds', 2)", ""),
        ("('Hull', NULL), ('Leeds', 'north')", ""),
        ("(NULL), (2)", ""),
        ("(NULL, NULL), (1, 2)", "(a INT, b INT)"),
        ("(1, NULL, NULL), (2, 3, 4)", ""),
        ("('Hull', ARRAY['a']), ('Leeds', ARRAY['b'])", ""),
        ("(NULL, '[\"a\"]'::json), (2, '[]')", ""),
    ],
)
def test_led19_a_first_row_with_nulls_is_no_header(client, name, tmp_path, rows, columns):
    test_led2_a_first_row_is_not_taken_for_a_header(client, name, tmp_path, rows, columns)


@known_issue("a first row of only words is taken for a header", fails_with=r"assert \[\(1,\)\] ==")
def test_led19_a_first_row_of_words_is_no_header(client, name, write, tmp_path):
    write(a="Hull,north\nDover,south\n")
    client.execute(create(name, tmp_path, "CSV"))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(2,)]


@pytest.mark.parametrize("text", [",name\n0,Ada\n", ",,name\n0,1,Ada\n", "name,,\nAda,,\n"])
def test_led19_a_header_may_have_empty_names(client, name, write, tmp_path, text):
    write(a=text)
    client.execute(create(name, tmp_path, "CSV"))
    assert client.run(f"SELECT name FROM {name}").rows == [("Ada",)]


def test_lak27_json_is_read_as_it_is_written(client, name, write, tmp_path):
    write(a="id,j,b\n1, [1] , [2] \n2, , \n")
    client.execute(create(f"{name} (id INT, j JSON, b JSONB)", tmp_path, "CSV"))
    found = client.run(f"SELECT j::text, b::text FROM {name} ORDER BY id").rows
    assert found == [(" [1] ", "[2]"), (None, None)]
