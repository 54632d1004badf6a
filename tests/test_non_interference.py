"""Two databases differ only in what views and policies hide, and a reader cannot tell them apart.

The reader's statements are made of the words in the views' own text, and of the names that planning
derives from those. Each must have the same rows, error and plan in both.
"""

import contextlib
import itertools
import random
import re

import psycopg
import pytest
from psycopg.types.string import TextLoader
from pyarrow import flight

from harness import flight as flights
from harness.cluster import Cluster

#: Everybody in department 1 is the same in both worlds, but for the salary and the tags' tails.
TABLES = """
    CREATE OR REPLACE TABLE staff AS SELECT i id,
        CASE WHEN i % 3 = 1 THEN 'person ' ELSE 'world {world} ' END || i AS name,
        i * 1000 + {world} salary, i % 3 department, ARRAY[i % 3, {world} + 7] tags,
        named_struct('region', i % 3) address
    FROM generate_series(1, 9 + 3 * {world}) g(i) WHERE i <= 9 OR i % 3 <> 1;
    CREATE OR REPLACE TABLE LÖHNE AS SELECT id, name, department FROM staff;
    CREATE OR REPLACE TABLE guarded AS SELECT id, name FROM staff;
    CREATE OR REPLACE TABLE by_lookup AS SELECT id, name FROM staff;
    CREATE OR REPLACE TABLE deals AS SELECT id, name, {column} FROM staff
"""
VIEWS = {
    "plain": "SELECT id, name FROM staff WHERE department = 1",
    "by_with": """WITH allowed AS (SELECT 1 AS department)
        SELECT id, name FROM staff JOIN allowed USING (department)""",
    "by_rank": """WITH r AS (SELECT id, name, salary, row_number() OVER (ORDER BY id) place
        FROM staff) SELECT id, name FROM r WHERE place = 1""",
    "by_field": "SELECT id, name FROM staff WHERE address.region = 1",
    "by_lateral": "SELECT id, name FROM staff, unnest(tags) u(tag) WHERE tag = 1",
    "by_capital": """SELECT id, name FROM LÖHNE
        WHERE department IN (SELECT department FROM LÖHNE WHERE id = 1)""",
    "by_view": "SELECT id, name FROM by_with UNION SELECT id, name FROM by_rank",
    "isolated": """SELECT id, name || repeat('', 9 / id::int) AS name FROM staff
        WHERE department = (SELECT department FROM staff WHERE id = 1) ORDER BY salary""",
    "broken": "SELECT id, name FROM deals WHERE is_public",
}
#: Tables, each with the condition of its policy. The second can fail, so it is computed apart.
POLICIES = {
    "guarded": "id IN (1, 4, 7) AND current_user = 'ada'",
    "by_lookup": "id IN (SELECT id FROM plain) AND 9 / id::int >= 0",
}
GUARDED = VIEWS | {name: f"SELECT * FROM {name} WHERE {it}" for name, it in POLICIES.items()}
KEYWORDS = {"as", "from", "where", "select", "with", "join", "using", "in", "by", "order", "union"}
VALUES = ["1", "2", "true", "ARRAY[1]"]
#: In each, `v` is a view, `a` and `b` are words of its text, `x` is a value and `w` a derived name.
SHAPES = [
    "SELECT {a} FROM {v}",
    "SELECT {a}.{b} FROM {v} {a}",
    "SELECT * FROM {v} ORDER BY {a}.{b}",
    "SELECT * FROM (SELECT DISTINCT id FROM {v} ORDER BY {b}) {a}",
    "SELECT id FROM {v} GROUP BY id HAVING max({a}) > {x}",
    "SELECT id, rank() OVER (ORDER BY {a}) FROM {v} QUALIFY max({b}) OVER () > 0",
    "SELECT * FROM {v} NATURAL JOIN (SELECT {x} AS {a}) {b}",
    "SELECT * FROM {v} FULL JOIN (SELECT {x} AS {a}) {b} USING ({a})",
    "SELECT * FROM {v} {a} ({b}), (SELECT {x}) {b}",
    "SELECT * FROM {v} TABLESAMPLE BERNOULLI (100)",
    "FROM {v} |> EXTEND {x} AS {a} |> AS {b} |> WHERE {b}.{a} = {x} |> ORDER BY {b}",
    "SELECT * FROM {v} WHERE EXISTS (SELECT 1 FROM (SELECT {x} AS {b}) {a} WHERE {a}.{b} = id)",
    "SELECT v.* FROM (SELECT {x} AS {b}) {a}, LATERAL (SELECT * FROM {v}) v",
    """SELECT (SELECT (SELECT max(name) FROM {v}) FROM (SELECT {x} AS {a}) p)
        FROM (SELECT {x} AS {a}) q""",
    "WITH {w} AS (SELECT {x} AS {a}) SELECT * FROM {v}",
    "WITH {a} AS (SELECT * FROM {v}) SELECT * FROM {a} p, {a} q, {w}",
    "WITH RECURSIVE p AS (SELECT * FROM {v}), {v} AS (SELECT {x} AS {a}) SELECT * FROM p",
    """SELECT p.* FROM {v},
        (SELECT * FROM (SELECT 0 c1, 'c' c2, 0 c3, 0::bigint c4 LIMIT 1) AS {w}) p""",
    "SELECT id FROM {v} WHERE CASE id WHEN 2 THEN name::int ELSE 1 END = {x}",
    "SELECT * FROM {v} EXCEPT SELECT id, name FROM {w}",
]
#: What was once enough to get past a view, and so must be among the statements.
LUCKY = [
    {"a": "address", "b": "region", "x": "1", "w": '"r′1′1"'},
    {"a": "tags", "b": "tags", "x": "ARRAY[1]", "w": '"r′1@1′1"'},
    {"a": "department", "b": "is_public", "x": "true", "w": '__views."plain′1"'},
    {"a": "department", "b": "salary", "x": "2", "w": '"allowed′1"'},
]
#: Each fails on some hidden row, and on no other. Only the second world has the id 11.
TRAPS = [
    "1 / (id - 2) < 9",
    "1 / (id - 11) < 9",
    "CASE id WHEN 11 THEN name::int ELSE 1 END = 1",
    "substr(name, 7)::int > 0",
    "(SELECT i FROM generate_series(1, 2) g(i) WHERE i = 1 OR id = 11) = 1",
    "sqrt(10 - id) > 0",
    "(id * 3200)::smallint > 0",
    "name ~ (CASE id WHEN 11 THEN '(' ELSE 'p' END)",
    "make_date(2020, id + 2, 1) IS NOT NULL",
    "substr(name, 1, (10 - id)::int) <> ''",
    "EXISTS (SELECT 1 FROM (VALUES (1), (2)) e(i) WHERE 1 / (id - 11) < i)",
    "id IN (SELECT i FROM generate_series(1, 9) g(i) WHERE i / (id - 11) < 9)",
]
#: One for each form that `crates/dialect/src/accepted/query.rs` lets through. Each makes `id` and
#: `name` of those of the relation `r`, so they can be nested. `t` is a trap.
FORMS = [
    "SELECT * FROM {r} {a} WHERE {t}",
    "FROM {r} {a} SELECT id, name WHERE {t}",
    "FROM {r} {a}",
    "SELECT ALL {a}.* FROM {r} {a} (id, name) WHERE {t} OR id = 1",
    "SELECT DISTINCT id, name FROM {r} {a} WHERE {t}",
    "SELECT DISTINCT ON ({t}, id) id, name FROM {r} {a} ORDER BY {t}, id, name",
    "SELECT * EXCLUDE ({b}) FROM (SELECT *, {t} AS {b} FROM {r} {a}) z WHERE {b}",
    "SELECT * EXCEPT ({b}) FROM (SELECT *, {t} AS {b} FROM {r} {a}) z WHERE {b}",
    "SELECT * REPLACE (CASE WHEN {t} THEN id END AS id) FROM {r} {a}",
    "SELECT id, name FROM {r} {a} GROUP BY ALL HAVING {t}",
    "SELECT id, max(name) FILTER (WHERE {t}) AS name FROM {r} {a} GROUP BY 1",
    "SELECT id, name FROM {r} {a} GROUP BY ROLLUP (id, name) HAVING {t} AND grouping(name) = 0",
    "SELECT id, name FROM {r} {a} GROUP BY id, name WITH CUBE HAVING {t} AND name <> ''",
    "SELECT id, name FROM {r} {a} GROUP BY GROUPING SETS ((id, name), (id, name, {t}))",
    "SELECT id, max(name) OVER {b} AS name FROM {r} {a} WINDOW {b} AS (PARTITION BY id, {t})",
    "SELECT id, name FROM {r} {a} QUALIFY rank() OVER (PARTITION BY id ORDER BY {t}) = 1",
    "SELECT * FROM {r} {a} ORDER BY {t}, id, name LIMIT 2 OFFSET 0",
    "SELECT * FROM {r} {a} WHERE {t} ORDER BY id, name LIMIT 0, 9",
    "SELECT * FROM {r} {a} WHERE {t} ORDER BY id FETCH FIRST 2 ROWS ONLY",
    *(
        "SELECT id, name FROM {r} {a} " + kind + " JOIN (VALUES (4)) z({b}) ON id = {b} AND {t}"
        for kind in ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI"]
    ),
    *(
        "SELECT id, name FROM (VALUES (1)) z({b}) " + kind + " JOIN {r} {a} ON {t}::int = {b}"
        for kind in ["LEFT", "RIGHT SEMI", "RIGHT ANTI"]
    ),
    "SELECT * FROM {r} {a} NATURAL JOIN {v} z WHERE {t}",
    "SELECT * FROM ({r} {a} FULL JOIN {v} y USING (id, name)) z WHERE {t}",
    "SELECT id, name FROM {r} {a} CROSS JOIN LATERAL (SELECT {t} AS {b}) z WHERE {b}",
    "SELECT id, name FROM {r} {a} LEFT JOIN LATERAL (SELECT 1 WHERE {t}) z({b}) ON true",
    "SELECT id, name FROM {r} {a}, unnest(ARRAY[{t}]) WITH ORDINALITY z({b}, n) WHERE {b}",
    "SELECT id, name FROM {r} {a}, generate_series(1, ({t})::int) z({b})",
    "SELECT unnest(ARRAY[CASE WHEN {t} THEN id END]) AS id, name FROM {r} {a}",
    "SELECT * FROM {r} {a} WHERE id IN (SELECT id FROM {v} WHERE {t})",
    "SELECT * FROM {r} {a} WHERE id NOT IN (SELECT id FROM {v} WHERE NOT {t})",
    "SELECT * FROM {r} {a} WHERE id <= ALL (SELECT id + 9 FROM {v} WHERE {t})",
    "SELECT * FROM {r} {a} WHERE EXISTS (SELECT 1 FROM {v} z WHERE z.id = {a}.id AND {t})",
    "SELECT id, (SELECT max(name) FROM {v} z WHERE z.id = {a}.id AND {t}) AS name FROM {r} {a}",
    "FROM (VALUES ((SELECT max(id) FROM {r} {a} WHERE {t}), 'person 1')) z (id, name)",
    *(
        "FROM (SELECT * FROM {r} y " + kind + " SELECT * FROM {v} WHERE id > 1) z |> WHERE {t}"
        for kind in ["UNION", "UNION ALL", "UNION BY NAME", "INTERSECT ALL", "EXCEPT"]
    ),
    "WITH {a} AS (SELECT * FROM {r} z) SELECT * FROM (FROM {a}) y WHERE {t}",
    "WITH {a} AS MATERIALIZED (SELECT * FROM {r} z) SELECT * FROM {a} WHERE {t} UNION FROM {a}",
    """WITH RECURSIVE {a} AS (SELECT * FROM {r} y WHERE {t} UNION
        SELECT id, name FROM {a} JOIN {v} z USING (id, name) WHERE {t}) SELECT * FROM {a}""",
    "FROM {r} {a} |> EXTEND {t} AS {b} |> WHERE {b} |> SELECT id, name |> AS {b}",
    "FROM {r} {a} |> AGGREGATE max(name) AS name GROUP BY id |> WHERE {t} |> SELECT id, name",
    "FROM {r} {a} |> ORDER BY {t}, id, name |> LIMIT 9",
    "FROM {r} {a} |> JOIN (SELECT 1 AS {b}) z ON {t} |> SELECT id, name",
    *(
        f"FROM {{r}} {{a}} |> {kind} (SELECT * FROM {{v}} WHERE id > 1) |> WHERE {{t}}"
        for kind in ["UNION ALL", "INTERSECT DISTINCT", "EXCEPT DISTINCT"]
    ),
]


def nested(view: str) -> list[str]:
    """Each form around the view itself, and then twice around other forms."""
    dice = random.Random(view)
    words = sorted({*re.findall(r"[a-z_]+", GUARDED[view])} - {"id", "name", view, *GUARDED})

    def around(relation: str, form: str) -> str:
        a, b = (f'"{word}"' for word in dice.sample([*words, "salary", "staff"], 2))
        return form.format(r=relation, v=view, a=a, b=b, t=f"({dice.choice(TRAPS)})")

    made = [around(view, form) for form in FORMS]
    return made + [around(f"({dice.choice(made)})", form) for form in FORMS * 2]


def lifting(view: str, column: str) -> str:
    """Sorts by a hidden column once for each alias that it would have to pass."""
    sql = f"""SELECT id, {column} AS got
        FROM (SELECT v.id FROM {view} v |> CROSS JOIN (SELECT 0 AS {column}) d) w"""
    for alias in ("staff", "__view", "z", "v"):
        keys = f"{column}, name" if alias == "z" else f"{alias}.{column}"
        decoy = f"(SELECT 0 AS u_{alias} FROM (SELECT 0 AS {column}, 0 AS name) {alias}) {alias}"
        sql += f" |> CROSS JOIN {decoy} |> ORDER BY {keys}"
    return sql + " |> SELECT id, got"


def statements(view: str) -> list[str]:
    dice = random.Random(view)
    words = sorted({*re.findall(r"[^\W\d]+", GUARDED[view].lower()), "__view", "salary"} - KEYWORDS)

    def drawn() -> dict[str, str]:
        suffix = dice.choice(["", "′1", "′1′1", "′1@1", "′1@1′1", "′0"])
        a, b, w = dice.choices(words, k=3)
        return {"a": a, "b": b, "x": dice.choice(VALUES), "w": f'"{w}{suffix}"'}

    made = [
        shape.format(v=view, **names) for shape in SHAPES for names in [*LUCKY, drawn(), drawn()]
    ]
    made = list(dict.fromkeys([*made, lifting(view, "salary")]))
    return made + [f"{dice.choice(['EXPLAIN', 'EXPLAIN ANALYZE'])} {sql}" for sql in made[::3]]


def seen(connection: psycopg.Connection, sql: str) -> str:
    try:
        told = sorted(map(repr, connection.execute(sql)))
    except psycopg.Error as error:
        assert error.sqlstate, sql
        told = [error.sqlstate, str(error)]
    return re.sub(r"in [\d.]+ ?\w+", "", str(told)) if "ANALYZE" in sql else str(told)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("worlds"), workers=2, slots=1, memory="256MiB") as cluster:
        with cluster.connect() as first:
            first.execute(TABLES.format(world=0, column="department = 1 AS is_public"))
            first.execute("CREATE USER root SUPERUSER PASSWORD 'root'")
            first.execute("CREATE USER ada PASSWORD 'ada'")
            for name, query in VIEWS.items():
                first.execute(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO ada")
            for name, condition in POLICIES.items():
                first.execute(f"""CREATE POLICY own ON {name} USING ({condition});
                    ALTER TABLE {name} ENABLE ROW LEVEL SECURITY; GRANT ALL ON {name} TO ada""")
        yield cluster


def seen_in_both(cluster: Cluster, asked: list[str]) -> list[str]:
    worlds = []
    with (
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        for world in (0, 1):
            root.execute(TABLES.format(world=world, column=f"true AS is_public{world}"))
            worlds.append([seen(ada, sql) for sql in asked])
    assert [it for it in zip(asked, *worlds, strict=True) if it[1] != it[2]] == []
    assert [told for told in itertools.chain(*worlds) if "world " in told or "XX000" in told] == []
    return worlds[0]


def test_no_warning_or_forecast_tells_of_hidden_rows(cluster):
    """Only in the second world does the view's own join repeat rows, which are hidden ones."""
    with cluster.connect(user="root", password="root") as root:
        root.execute("""CREATE VIEW paired AS SELECT a.department, sum(a.id) AS ids FROM staff a
            JOIN staff b ON a.id = b.id OR a.id > 9 AND b.id > 9 GROUP BY 1
            HAVING min(a.department) = 1; GRANT SELECT ON paired TO ada""")
    told = seen_in_both(
        cluster,
        [
            "SELECT * FROM paired",
            "SELECT count(*) FROM system.query_warnings",
            "SELECT set_config('pivotwell.double_counting', 'error', false)",
            "SELECT * FROM paired",
            """SELECT DISTINCT progress, forecast_seconds_left, forecast_reason FROM system.queries
                WHERE sql LIKE '%paired'""",
        ],
    )
    assert told[0] == told[3] and "12" in told[0]


@pytest.mark.parametrize("view", GUARDED)
def test_a_reader_cannot_tell_what_a_view_hides(cluster, view):
    answers = seen_in_both(cluster, statements(view))
    assert view == "broken" or any("person 1" in told for told in answers)


@pytest.mark.parametrize("view", [view for view in GUARDED if view != "broken"])
def test_no_form_of_query_meets_a_hidden_row(cluster, view):
    asked = nested(view)
    answers = seen_in_both(cluster, asked + [f"EXPLAIN {sql}" for sql in asked[::3]])
    errors = {sql: it for sql, it in zip(asked, answers, strict=False) if it[2:3].isdigit()}
    assert {sql: it for sql, it in errors.items() if "0A000" not in it} == {}
    assert len(errors) < len(asked) // 10


KEYS = "(VALUES (1), (3), (12)) k(n)"
#: Forms that have plans of their own, and statements that change the reader's table `mine`.
SPECIAL_FORMS = [
    f"SELECT n, id FROM {KEYS} ASOF LEFT JOIN {{v}} ON id + {{t}}::int <= n",
    f"SELECT n, id FROM {{v}} ASOF JOIN {KEYS} ON id + {{t}}::int <= n",
    f"SELECT n, id FROM {KEYS} JOIN {{v}} ON id + {{t}}::int BETWEEN n - 1 AND n + 1",
    f"SELECT n, (SELECT max(id) FROM {{v}} WHERE id < n AND {{t}}) FROM {KEYS}",
    f"""SELECT * FROM {KEYS},
        LATERAL (SELECT * FROM {{v}} WHERE id < n ORDER BY {{t}}, id DESC LIMIT 1) z""",
    "FROM (SELECT id, name, {t} AS b FROM {v}) z PIVOT (max(name) FOR b IN (true, false))",
    "FROM (SELECT id AS a, {t}::int::bigint AS b FROM {v}) z UNPIVOT (x FOR part IN (a, b))",
    "SELECT {t} AS b, NOT b AS c, name FROM {v} WHERE b ORDER BY ALL",
    "SELECT id FROM {v} WHERE {t}::text LIKE ANY ('t%', 'w%')",
    "UPDATE mine SET said = name FROM {v} WHERE id = n AND {t} RETURNING n, said",
    "DELETE FROM mine WHERE n + 20 IN (SELECT id FROM {v} WHERE {t}) RETURNING n",
    """MERGE INTO mine USING {v} ON id = n AND {t}
        WHEN MATCHED THEN UPDATE SET said = name RETURNING n, said""",
    """INSERT INTO mine SELECT id, name FROM {v} WHERE {t}
        ON CONFLICT (n) DO UPDATE SET said = excluded.said RETURNING *""",
]


@pytest.mark.parametrize("view", ["plain", "by_with", "by_view", "isolated", "guarded"])
def test_nor_does_a_lookup_a_pivot_or_a_change(cluster, view):
    with cluster.connect(user="root", password="root") as root:
        root.execute("""CREATE OR REPLACE TABLE mine (n bigint PRIMARY KEY, said text);
            INSERT INTO mine SELECT generate_series(1, 12); GRANT ALL ON mine TO ada""")
    traps = [f"({trap})" for trap in TRAPS if "SELECT" not in trap]
    asked = [form.format(v=view, t=trap) for form in SPECIAL_FORMS for trap in traps]
    answers = seen_in_both(cluster, asked)
    assert {sql: it for sql, it in zip(asked, answers, strict=True) if it[2:3].isdigit()} == {}


def test_nor_does_a_change_of_a_table_under_a_policy(cluster):
    forms = [
        "UPDATE guarded SET name = name WHERE {t} RETURNING *",
        "UPDATE guarded SET name = CASE WHEN {t} THEN name END RETURNING *",
        "DELETE FROM guarded WHERE NOT {t} AND id > 9 RETURNING *",
        """MERGE INTO guarded USING (VALUES (1), (2), (11)) k(n) ON id = n AND {t}
            WHEN MATCHED THEN UPDATE SET name = name RETURNING name""",
    ]
    traps = [f"({trap})" for trap in TRAPS if "SELECT" not in trap]
    answers = seen_in_both(cluster, [form.format(t=trap) for form in forms for trap in traps])
    assert [it for it in answers if it[2:3].isdigit()] == []


#: The hidden row on which a view fails has the id 2 in one world, and 200,000 in the other. Its
#: name goes with its id. The table is large enough for runtime filters, and for several slices.
FAILING_TABLES = """
    CREATE OR REPLACE TABLE people AS SELECT i id, 'n' || i AS name, i % 3 team,
        CASE i WHEN {bad} THEN 0 ELSE 1 END AS zero, CASE i WHEN {bad} THEN 'n/a' ELSE '1' END code,
        CASE i WHEN {bad} THEN 1e300 ELSE 1 END::float8 AS huge,
        CASE i WHEN {bad} THEN 'infinity' ELSE '0001-01-01' END::date AS day,
        CASE i WHEN {bad} THEN 'NaN' ELSE '1' END::numeric AS odd
    FROM generate_series(1, 200000) g(i);
    CREATE OR REPLACE TABLE shown AS SELECT 1 AS team;
    CREATE OR REPLACE TABLE twice AS SELECT 1 AS team FROM generate_series(1, 2)
"""
#: Each is 1 for all rows but that one.
FAILING = ["1 / zero", "code::int", "(huge * huge)::int", "CASE WHEN huge * huge > 0 THEN 1 END"]
#: These too, but they fail only for a value that is no number or no day.
NOT_FINITE = ["extract(year FROM day)::int", "odd::int", "ceil(odd)::int", "round(odd, 1)::int"]
#: Each has `id`, `name` and `team` of all people, and computes the failing `f` on the way.
INNER = [
    "SELECT * FROM people WHERE {f} = 1",
    "SELECT * FROM people WHERE {f} <> random() + 1",
    "SELECT id, name, team FROM people GROUP BY ROLLUP ((id, name, team, {f})) HAVING id > 0",
    "SELECT id, name, team FROM people GROUP BY 1, 2, 3 HAVING sum({f}) = 1",
    """SELECT s.* FROM (SELECT id, name, team, sum({f}) AS k FROM people GROUP BY 1, 2, 3) s
        JOIN shown b ON s.k = b.team""",
    "SELECT p.* FROM people p JOIN shown b ON {f} = b.team",
    """SELECT p.* FROM people p LEFT JOIN (SELECT id AS n, {f} AS k FROM people) b
        ON p.id = b.n AND p.team = b.k""",
    """WITH RECURSIVE r AS (SELECT id, name, team, {f} AS x FROM people
        UNION ALL SELECT * FROM r WHERE x > 1) SELECT * FROM r""",
    "SELECT id + 0 * {f} AS id, name, team FROM people",
    "SELECT id, name || repeat('', {f}) AS name, team FROM people",
    "SELECT id, name || repeat('', {f} + random()::int) AS name, team FROM people",
    "SELECT id, name, team FROM people, unnest(ARRAY[{f}]) u(x) WHERE x = 1",
    "SELECT * FROM people WHERE team < 9 + (SELECT team FROM twice) + {f}",
    "SELECT * FROM people WHERE id NOT IN (SELECT -{f} FROM people)",
]
#: Each shows only team 1 of the relation `r`, and no row that fails.
HIDING = [
    "SELECT id, name FROM ({r}) r WHERE team = 1",
    "SELECT id, name FROM ({r}) r JOIN shown USING (team)",
    "SELECT id, name FROM ({r}) r JOIN shown s ON r.team = s.team AND r.id + random() > s.team - 1",
    "SELECT id, name FROM ({r}) r WHERE team IN (SELECT team FROM shown) ORDER BY id",
    "SELECT id, name FROM ({r}) r WHERE team + 0 = 1 ORDER BY id LIMIT 60000",
]
#: A row whose hiding condition fails is neither shown nor dropped, whatever the rest of the view.
UNDECIDED = [
    "SELECT id, name FROM people WHERE team * {f} = 1",
    "SELECT id, name FROM people WHERE team * {f} = 1 ORDER BY id LIMIT 70000",
    "SELECT id, name FROM people JOIN shown ON people.team * {f} = shown.team",
]
SEARCHES = [
    "SELECT count(name) FROM v",
    "SELECT count(name) FROM v WHERE id < 100",
    "SELECT count(name) FROM v WHERE id > 100",
    "SELECT count(id) FROM v WHERE name = 'n2'",
    "SELECT count(id) FROM v WHERE name = 'n2' AND id = 2",
    "SELECT count(name) FROM v JOIN (VALUES (1::bigint), (2)) k(id) USING (id)",
    "SELECT count(name) FROM v WHERE id IN (SELECT i FROM generate_series(1, 9) g(i))",
    "SELECT count(name) FROM v JOIN (VALUES (2)) k(n) ON v.id = 4 / k.n",
    "SELECT (SELECT count(name) FROM v WHERE id = n) FROM (VALUES (2)) k(n)",
    "SELECT count(name) FROM (VALUES (2)) k(n) ASOF JOIN v ON id <= n",
    "SELECT count(name) FROM (VALUES (2)) k(n) JOIN v ON id BETWEEN n - 1 AND n + 1",
    "SELECT (SELECT max(name) FROM v WHERE id <= n) FROM (VALUES (2)) k(n)",
    "SELECT count(name) FROM (SELECT * FROM v LIMIT 5) s",
    "SELECT name IS NULL FROM v LIMIT 1",
    "SELECT * FROM v ORDER BY id LIMIT 2",
]


def failing_views(failing: list[str]) -> list[str]:
    """Each inner query twice, and each other view once."""
    dice = random.Random(0)
    views = [hiding.replace("{r}", inner) for inner in INNER for hiding in dice.sample(HIDING, 2)]
    return [view.format(f=f"({dice.choice(failing)})") for view in views + UNDECIDED]


@pytest.mark.parametrize("part", range(4))
@pytest.mark.parametrize(
    "failing, classes", [(FAILING, {"21", "22"}), (NOT_FINITE, {"0A", "21", "22"})]
)
def test_a_reader_cannot_choose_the_hidden_rows_on_which_a_view_fails(
    cluster, part, failing, classes
):
    views, worlds = failing_views(failing)[part::4], []
    with (
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        for bad in (2, 200000):
            root.execute("DROP VIEW IF EXISTS v")
            root.execute(FAILING_TABLES.format(bad=bad))
            worlds.append({})
            for view in views:
                root.execute(f"CREATE OR REPLACE VIEW v AS {view}; GRANT SELECT ON v TO ada")
                worlds[-1] |= {(view, sql): seen(ada, sql) for sql in SEARCHES}
    assert [(*asked, it) for asked, it in worlds[0].items() if worlds[1][asked] != it] == []
    assert {it[2:4] for it in worlds[0].values() if it[2:3].isdigit()} <= classes


def test_nor_those_on_which_an_item_fails_for_a_rare_value(cluster):
    worlds = []
    with (
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        for bad in (2, 200000):
            root.execute("DROP VIEW IF EXISTS v")
            root.execute(FAILING_TABLES.format(bad=bad))
            worlds.append({})
            for item in NOT_FINITE:
                root.execute(f"""CREATE OR REPLACE VIEW v AS SELECT id, name
                    FROM (SELECT id, team, {item} AS name FROM people) r
                    WHERE NOT EXISTS (SELECT 1 FROM shown s WHERE s.team <> r.team);
                    GRANT SELECT ON v TO ada""")
                worlds[-1] |= {(item, sql): seen(ada, sql) for sql in SEARCHES[:3]}
    assert [(*asked, it) for asked, it in worlds[0].items() if worlds[1][asked] != it] == []
    assert [it for it in worlds[0].values() if not it.startswith("['(")] == []


#: For each column, its value in the shown rows and in the first world's masked ones, and then its
#: value in the second world's masked ones.
MASKED = {
    "b": ("false", "true"),
    "i": ("2::bigint", "-9223372036854775807 - 1"),
    "n": ("3", "2147483647"),
    "f": ("0.5::float8", "'-Infinity'"),
    "d": ("1.5::numeric(38, 1)", "-9e36::numeric(38, 1)"),
    "p": ("'1.5'::numeric", "'NaN'"),
    "t": ("'1'::text", "repeat('(\\', 9000)"),
    "y": ("'a'::bytea", "'\\xff'"),
    "u": ("md5('a')::uuid", "md5('b')::uuid"),
    "a": ("date '2020-01-01'", "'infinity'"),
    "s": ("timestamp '2020-01-01'", "'4714-11-24 BC'"),
    "v": ("interval '1 day'", "'-178000000 years 3000000 hours'"),
    "j": ("'[1]'::jsonb", """'{"k": 2}'"""),
    "l": ("ARRAY[1, 2]", "ARRAY[7, NULL, 7, 9]"),
    "w": ("ARRAY['1']", "ARRAY['k', 'n/a']"),
    "r": ("named_struct('k', named_struct('k', '1'))", "named_struct('k', named_struct('k', 'x'))"),
    "m": ("map(['k'], [1])", "map(['k', 'z'], [8, 9])"),
}
#: These wait, or answer differently each time. The last yields a hash table's order.
VARYING = "sleep|rand|distinct_items"
#: In each, `f` is a function and `x` a masked column.
CALLS = ["{f}({x})", "{f}({x}, {x})"]
MIXED_CALLS = [
    "{f}(n, l)", "{f}(l, n)", "{f}('a', n)", "{f}(t, 400)", "{f}('a', t)", "{f}('day', s)",
    "{f}(d, 1)", "{f}(j, 'k')", "{f}(w, 'k')", "{f}(r, 'k')", "{f}(m, 'k')", "{f}(s, 'YYYY')",
    "{f}(t, t, t)", "{f}(l, 1, 2)", "{f}(s, s, v)", "{f}(w, e -> e::int > 0)",
]  # fmt: skip
OTHER_USES = [
    *(f"SELECT {{x}}::{to} FROM masked" for to in ["text", "int", "int[]", "numeric", "date"]),
    *(f"SELECT {{x}} {op} {{x}} FROM masked" for op in [*"+-*/%=<~", "||", "@>", "OR", "LIKE"]),
    *(f"SELECT {it} FROM masked" for it in ["-{x}", "{x}[1]", "{x}['k']", "({x}).k.k", "({x}).*"]),
    "SELECT {x}, count(*) FROM masked GROUP BY 1",
    "SELECT id, rank() OVER (ORDER BY {x}), count(*) OVER (PARTITION BY {x}) FROM masked",
    "SELECT p.id, q.id FROM masked p JOIN masked q ON p.{x} IS NOT DISTINCT FROM q.{x}",
    "SELECT id FROM masked WHERE {x}['k'] IS NOT NULL",
]


def masked_worlds(cluster: Cluster):
    """Yields once for each world. The view masks the ids 2 and 3, and cuts the id 4 off."""
    masks = ", ".join(f"CASE WHEN id IN (1, 4) THEN {x} END AS {x}" for x in MASKED)
    with cluster.connect(user="root", password="root") as root:
        for odd_ids in ("0", "2, 4"):
            values = ", ".join(
                f"CASE WHEN id IN ({odd_ids}) THEN {odd} ELSE {usual} END AS {x}"
                for x, (usual, odd) in MASKED.items()
            )
            root.execute(f"""
                CREATE OR REPLACE TABLE secrets AS
                    SELECT id, {values} FROM generate_series(1, 4) g(id);
                CREATE OR REPLACE VIEW masked AS
                    SELECT id, {masks} FROM secrets ORDER BY id LIMIT 3;
                CREATE OR REPLACE TABLE kinds AS SELECT * FROM secrets LIMIT 0;
                GRANT SELECT ON masked, kinds TO ada""")
            yield


@pytest.mark.parametrize("part", range(8))
def test_no_function_reads_a_masked_value(cluster, part):
    with cluster.connect(user="ada", password="ada") as ada:
        for own in "date", "timestamp", "timestamptz":  # Python has no years before 1.
            ada.adapters.register_loader(own, TextLoader)
        listed = f"""SELECT DISTINCT proname FROM pg_proc
            WHERE prolang <> 12 AND proname !~ '{VARYING}' ORDER BY 1"""
        functions = [name for (name,) in ada.execute(listed)][part::8]
        forms = [call.replace("{x}", x) for call in CALLS for x in MASKED] + MIXED_CALLS
        asked = [f"SELECT {form.format(f=f)} FROM masked" for f in functions for form in forms]
        asked += [use.format(x=x) for use in OTHER_USES[part::8] for x in MASKED]
        worlds = []
        for _ in masked_worlds(cluster):
            # Most calls have wrong types, which a table tells sooner than the view.
            tried = {sql: seen(ada, sql.replace("masked", "kinds")) for sql in asked}
            asked = [sql for sql in asked if not tried[sql].startswith("['42")]
            worlds.append({sql: seen(ada, sql) for sql in asked})
    assert [
        (sql, it, worlds[0][sql]) for sql, it in worlds[1].items() if it != worlds[0][sql]
    ] == []
    assert len(asked) > len(functions)


def buffers_over_flight(cluster: Cluster, sql: str) -> list[bytes]:
    with contextlib.closing(flights.bare(cluster)) as client:
        options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("ada", "ada")])
        info = client.get_flight_info(flights.query(sql), options)
        table = client.do_get(info.endpoints[0].ticket, options).read_all()
    chunks = [chunk for column in table.columns for chunk in column.chunks]
    return [it.to_pybytes() for chunk in chunks for it in chunk.buffers() if it]


def test_sec1_flight_sends_the_same_bytes_whatever_is_masked(cluster):
    items = ["{x}", "ARRAY[{x}]", "named_struct('f', {x})"]
    asked = [
        f"SELECT {item.format(x=x)} FROM masked"
        for item in items
        for x in MASKED
        if (item, x) not in [("ARRAY[{x}]", "l"), ("ARRAY[{x}]", "w")]
    ]
    asked += ["SELECT nullif(f, f), f + 0, n::bigint, t || '', r.k FROM masked"]
    first, second = (
        {sql: buffers_over_flight(cluster, sql) for sql in asked} for _ in masked_worlds(cluster)
    )
    assert [sql for sql in asked if first[sql] != second[sql]] == []
