"""`DESCRIBE` and `SHOW` tell a user what the catalog would."""

import pytest

TABLE = """CREATE TABLE "it's" (id int PRIMARY KEY, "Code" varchar(4) NOT NULL DEFAULT 'x',
    kg numeric(8, 2), at timestamptz(3), tags text[], body jsonb, UNIQUE ("Code", kg))"""


@pytest.mark.parametrize("verb", ["DESCRIBE", "desc table", "SHOW COLUMNS FROM"])
def test_columns_are_described(ann, verb):
    ann(f"""{TABLE}; COMMENT ON COLUMN "it's".kg IS 'Gross'""")
    assert ann(f"""{verb} "it's" """)[:4] == [
        ("id", "integer", "NO", None, None),
        ("Code", "character varying(4)", "NO", "'x'", None),
        ("kg", "numeric(8,2)", "YES", None, "Gross"),
        ("at", "timestamp(3) with time zone", "YES", None, None),
    ]


def test_a_query_is_described_and_not_run(ann):
    described = ann("DESCRIBE SELECT n / 0 AS n, [{'a': 1}] AS l FROM generate_series(1, 2) g (n)")
    assert described == [("n", "integer"), ("l", "struct(a integer)[]")]


def test_a_table_and_a_view_are_made_again_from_their_statements(ann):
    ann(f"""{TABLE}; ALTER TABLE "it's" CLUSTER BY (kg)""")
    ann("""CREATE VIEW v (n) AS SELECT id FROM "it's" """)
    shown = ['SHOW CREATE TABLE "it\'s"', "SHOW CREATE VIEW v", 'DESCRIBE "it\'s"', "DESCRIBE v"]
    before = [ann(it) for it in shown]
    assert all(it in before[0][0][0] for it in ("PRIMARY KEY", "UNIQUE", "CLUSTER BY"))
    ann(f"""DROP TABLE "it's" CASCADE; {before[0][0][0]}; {before[1][0][0]}""")
    assert [ann(it) for it in shown] == before
    assert ann(f"SHOW TABLES FROM {ann.name}") == [(ann.name, "it's"), (ann.name, "v")]


@pytest.mark.parametrize("verb", ["DESCRIBE", "SHOW CREATE TABLE", "DESCRIBE SELECT * FROM"])
def test_a_stranger_is_told_nothing(ann, ben, verb):
    ann("CREATE TABLE t (secret int)")
    assert ben.refusal(f"{verb} {ann}.t") == ben.refusal(f"{verb} {ann}.missing")
    assert (ann.name,) in ann("SHOW SCHEMAS") and (ann.name,) not in ben("SHOW SCHEMAS")
