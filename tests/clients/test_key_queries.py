"""Queries about keys, in the shapes that drivers and tools give them."""

import pytest

from tests.bugs.test_sql import agree, cases, ours, referee, servers
from tests.clients.test_keys import urls

__all__ = ["agree", "ours", "referee", "servers", "urls"]

pytestmark = pytest.mark.usefixtures("urls")

PRIMARY = "pg_index i WHERE indrelid = 'keyed'::regclass AND indisprimary"
RENAMED = f"(SELECT indkey FROM {PRIMARY}) s (k)"


@cases(
    as_odbc_lists_them="""SELECT own.attname::text, part.attnum, k.relname::text
        FROM pg_attribute own, pg_attribute part, pg_class t, pg_index i, pg_namespace n, pg_class k
        WHERE t.relname = 'keyed' AND n.nspname = 'public' AND n.oid = t.relnamespace
            AND i.indrelid = t.oid AND i.indisprimary AND k.oid = i.indexrelid
            AND part.attrelid = i.indexrelid AND own.attrelid = i.indrelid
            AND own.attnum = i.indkey[part.attnum - 1]
        ORDER BY 2""",
    in_a_subquery="""SELECT (SELECT count(*)
        FROM pg_attribute a, pg_attribute b, pg_attribute c, pg_index i
        WHERE a.attrelid = i.indexrelid AND b.attrelid = i.indexrelid AND c.attrelid = i.indexrelid
            AND i.indrelid = t.oid) FROM pg_class t WHERE relname = 'keyed'""",
    lateral="""SELECT a.attname::text FROM pg_class t, pg_namespace n, pg_index i,
            LATERAL (SELECT * FROM pg_attribute WHERE attrelid = i.indexrelid) a
        WHERE t.relname = 'clash' AND a.attrelid <> t.oid AND i.indrelid = t.oid
            AND n.oid = t.relnamespace""",
)
def test_tables_of_the_catalog_can_be_listed_in_any_order(agree, sql):
    agree(f"SET statement_timeout = '60s'; {sql}")


@cases(
    cast=f"SELECT (indkey::int2[])[0], (i.indkey)[1] FROM {PRIMARY}",
    slice=f"SELECT indkey[0:0], (indkey::int2[])[1:indnkeyatts - 1] FROM {PRIMARY}",
    position=f"SELECT array_position(indkey, 2::int2)::int FROM {PRIMARY}",
    alias=f"SELECT k[0], s.k[1] FROM (SELECT indkey AS k FROM {PRIMARY}) s",
    text=f"SELECT indkey = '3 2', indkey <> '3' FROM {PRIMARY}",
    scans=f"SELECT pg_stat_get_numscans(indexrelid) FROM {PRIMARY}",
)
def test_an_index_is_read_as_in_postgresql(agree, sql):
    agree(sql)


@cases(
    derived=f"SELECT * FROM (SELECT indkey FROM {PRIMARY}) s",
    renamed=f"WITH w (k) AS (SELECT indoption FROM {PRIMARY}) SELECT DISTINCT k FROM w LIMIT 1",
    united=f"SELECT indkey FROM {PRIMARY} UNION ALL SELECT indkey FROM {PRIMARY}",
    array=f"SELECT * FROM (SELECT indkey, conkey FROM pg_constraint, {PRIMARY} "
    "AND conindid = indexrelid) s",
    scalar=f"SELECT (SELECT indkey FROM {PRIMARY}), (SELECT indkey FROM {PRIMARY})::text",
    cast=f"SELECT k::text, k::varchar(2), concat(k, '!'), format('%s', k) FROM {RENAMED}",
    compared=f"SELECT k = '3 2', '3' <> k, k IN ('1', '3 2') FROM {RENAMED}",
    chosen=f"SELECT coalesce(k, k), CASE WHEN true THEN k END, lag(k, 0) OVER () FROM {RENAMED}",
    inside=f"SELECT ROW(k, 1)::text FROM {RENAMED}",
    outer=f"SELECT (SELECT k::text), l.* FROM {RENAMED}, LATERAL (SELECT k AS own) l",
    as_array=f"SELECT k::int2[], k::int2[]::text, k[0:1]::text FROM {RENAMED}",
    beside_a_table=f"SELECT k, k::text FROM {RENAMED}, t WHERE id = 1",
    namesake=f"SELECT indkey, indkey[1] FROM (SELECT ARRAY[7, 8] AS indkey FROM {PRIMARY}) s",
    table=f"CREATE TABLE q141_kept AS SELECT * FROM {RENAMED}; SELECT k FROM q141_kept",
    view=f"CREATE VIEW q141 AS SELECT * FROM {RENAMED}; SELECT k, k::text FROM q141",
)
def test_q141_a_vector_is_printed_with_spaces(agree, sql):
    agree(sql)


@cases(
    items=f"SELECT k[0], k[1], k[2], k[:0], k[1:], k[:], (k[0:1])[1] FROM {RENAMED}",
    scalar=f"SELECT (SELECT indkey FROM {PRIMARY})[0]",
    bounds=f"SELECT array_lower(k, 1), array_upper(k, 1), array_dims(k) FROM {RENAMED}",
    positions=f"""SELECT array_position(k, 3::int2), array_position(k, 3::int2, 1),
        array_positions(k, 2::int2) FROM {RENAMED}""",
    listed=f"SELECT n, k[n] FROM {RENAMED}, generate_subscripts(k, 1) n ORDER BY 1",
    numbered=f"SELECT u.* FROM {RENAMED}, unnest(k) WITH ORDINALITY u ORDER BY 2",
    appended=f"""SELECT (k::int2[] || 9::int2)[0], (array_remove(k::int2[], 3::int2))[0]
        FROM {RENAMED}""",
    nested=f"SELECT array_upper(ARRAY[array_upper(k, 1)], 1) FROM {RENAMED}",
)
def test_q141_a_vector_counts_from_zero_under_any_name(agree, sql):
    agree(sql)


BOTH = f"(SELECT indkey::int2[], ARRAY[7, 8]::int2[] FROM {PRIMARY}) s (k, plain)"


@cases(
    empty=f"SELECT (coalesce(k, '{{}}'))[0], (coalesce(k, ARRAY[]::int2[]))[0] FROM {BOTH}",
    null=f"SELECT (CASE WHEN true THEN k ELSE NULL::int2[] END)[0] FROM {BOTH}",
    compared=f"SELECT (nullif(plain, k))[1], (CASE k WHEN k THEN plain END)[1] FROM {BOTH}",
    searched=f"SELECT 7 = ANY (coalesce(plain, k)), coalesce(plain, k)::text FROM {BOTH}",
    listed=f"""SELECT unnest(k) FROM (SELECT k FROM {BOTH} UNION ALL SELECT plain FROM {BOTH}) u
        ORDER BY 1""",
    emptied=f"""SELECT array_remove(indoption::int2[], 0::int2)::text,
        array_dims(array_remove(indoption::int2[], 0::int2)) FROM {PRIMARY}""",
)
def test_q141_an_array_beside_a_vector_keeps_its_bounds(agree, sql):
    agree(sql)


@cases(
    first=f"SELECT (coalesce(plain, k))[1] FROM {BOTH}",
    quoted=f"SELECT (coalesce('{{7,8}}', k))[1] FROM {BOTH}",
    case=f"SELECT array_lower(CASE WHEN k IS NULL THEN k ELSE plain END, 1) FROM {BOTH}",
    default=f"SELECT (lag(k, 1, plain) OVER ())[1] FROM {BOTH}",
    united=f"SELECT max(k[1]) FROM (SELECT k FROM {BOTH} UNION ALL SELECT plain FROM {BOTH}) u",
    second=f"SELECT sum(k[1]) FROM (SELECT plain FROM {BOTH} UNION SELECT k FROM {BOTH}) u (k)",
)
def test_q141_no_subscript_is_off_by_one_where_they_mix(agree, sql):
    agree(sql, or_refused=("0A000",))


@pytest.mark.parametrize("empty", ["NULL::int2[]", "'{}'::int2[]"])
def test_sql38_a_union_with_no_items_keeps_the_bounds(agree, empty):
    agree(f"SELECT k[0] FROM (SELECT k FROM {BOTH} UNION ALL SELECT {empty}) u ORDER BY 1")


@pytest.mark.parametrize(
    "joined",
    [
        "'{}'::int2[] || k",
        "'{}' || k",
        "NULL::int2[] || k",
        "array_cat(ARRAY[]::int2[], k)",
        "'{7}' || k",
        "'{7}'::int2[] || k",
        "ARRAY[7]::int2[] || k",
        "ARRAY[k[0]] || k",
        "7::int2 || k",
        "k || plain",
        "k || '{}'",
    ],
)
def test_sql38_joined_arrays_count_as_the_first_with_items(agree, joined):
    agree(f"SELECT ({joined})[0], ({joined})[1], ({joined})::text FROM {BOTH}")


KEY = f"(SELECT indkey::int2[] FROM {PRIMARY})"


@cases(
    alone=f"SELECT k[0] FROM (VALUES ({KEY})) v (k)",
    null=f"SELECT k[0] FROM (VALUES (NULL::int2[]), ({KEY})) v (k) ORDER BY 1",
    empty=f"SELECT k[0], n FROM (VALUES ({KEY}, 1), ('{{}}', 2)) v (k, n) ORDER BY 2",
    lateral=f"SELECT x[0] FROM {BOTH}, LATERAL (VALUES ('{{}}'::int2[]), (k)) v (x) ORDER BY 1",
    listed=f"SELECT unnest(k) FROM (VALUES (ARRAY[7, 8]::int2[]), ({KEY})) v (k) ORDER BY 1",
    searched=f"SELECT 7 = ANY (plain || k), (plain || k)::text FROM {BOTH}",
)
def test_sql38_a_vector_keeps_its_bounds_in_values(agree, sql):
    agree(sql)


@cases(
    rows=f"SELECT k[1] FROM (VALUES (ARRAY[7, 8]::int2[]), ({KEY})) v (k) ORDER BY 1",
    lateral=f"SELECT x[1] FROM {BOTH}, LATERAL (VALUES (k), (plain)) v (x) ORDER BY 1",
    joined=f"SELECT (plain[3:] || k)[1] FROM {BOTH}",
)
def test_sql38_no_subscript_is_off_by_one_where_the_row_decides(agree, sql):
    agree(sql, or_refused=("0A000",))


@cases(
    null=f"SELECT (nullif(k, k) || plain)[1] FROM {BOTH}",
    emptied=f"SELECT (array_remove(array_remove(k, k[0]), k[1]) || plain)[1] FROM {BOTH}",
    appended=f"SELECT (array_append(nullif(k, k), 7::int2))[1] FROM {BOTH}",
)
def test_sql38_an_array_behind_a_missing_vector_is_not_off_by_one(agree, sql):
    agree(sql, or_refused=("0A000",))


@pytest.mark.parametrize(
    "first",
    [
        "NULL",
        "NULL::int2[] UNION ALL SELECT NULL::int2[]",
        "NULL::int2[] UNION SELECT '{}'::int2[]",
        f"NULL UNION SELECT {KEY}",
    ],
)
def test_sql40_a_vector_keeps_its_bounds_after_sides_without_items(agree, first):
    agree(f"SELECT k[0], k[1] FROM (SELECT {first} UNION ALL SELECT {KEY}) u (k) ORDER BY 1, 2")


def test_sql40_a_bare_null_and_a_typed_one_stand_side_by_side(agree):
    agree(f"""SELECT a[0], b[0] FROM (SELECT NULL, NULL::int2[] UNION ALL SELECT k, k FROM {BOTH})
        u (a, b) ORDER BY 1""")


def test_sql40_a_vector_after_a_bare_null_is_printed_with_spaces(agree):
    agree(f"""SELECT n, k::text
        FROM (SELECT 1, NULL UNION ALL SELECT 2, indkey FROM {PRIMARY}) u (n, k) ORDER BY 1""")


@pytest.mark.parametrize(
    "first", ["NULL UNION ALL SELECT ARRAY[7]::int2[]", "NULL UNION SELECT ARRAY[70000]", "'{7}'"]
)
def test_sql40_no_subscript_is_off_by_one_after_a_bare_null_and_an_array(agree, first):
    rows = f"(SELECT {first} UNION ALL SELECT {KEY}) u (k)"
    agree(f"SELECT k[1] FROM {rows} ORDER BY 1", or_refused=("0A000",))
    agree(f"SELECT unnest(k) FROM {rows} ORDER BY 1")


def test_q141_a_key_has_the_name_that_it_was_given(agree):
    agree("""SELECT constraint_name::text, constraint_type::text
        FROM information_schema.table_constraints
        WHERE table_name = 'named' AND constraint_type <> 'CHECK' ORDER BY 1""")


@cases(
    each_column=f"""SELECT ARRAY(SELECT pg_get_indexdef(indexrelid, k + 1, true)
        FROM generate_subscripts(indkey, 1) k ORDER BY k) FROM {PRIMARY}""",
    property=f"SELECT pg_index_column_has_property(indexrelid, 1, 'asc') FROM {PRIMARY}",
    statistics="SELECT count(*) > 0 FROM pg_stat_user_indexes JOIN pg_index USING (indexrelid)",
    system_column="SELECT tableoid FROM pg_constraint WHERE contype = 'f'",
    table_oid="""SELECT tableoid::regclass::text, c.tableoid = 'pg_class'::regclass
        FROM pg_class c WHERE relname = 'keyed'""",
    padded_oid="""SELECT a.tableoid, b.tableoid IS NULL
        FROM pg_am a RIGHT JOIN pg_am b ON false LIMIT 1""",
    starred="SELECT count(*) FROM (SELECT a.*, a.tableoid FROM pg_am a) s WHERE tableoid = 0",
    properties=f"""SELECT n, p, pg_index_column_has_property(indexrelid, n, p)
        FROM generate_series(0, 3) n, unnest(ARRAY['desc', 'nulls_first', 'nulls_last', 'orderable',
            'distance_orderable', 'returnable', 'search_array', 'search_nulls', 'x']) p, {PRIMARY}
        ORDER BY 1, 2""",
)
def test_q141_rarer_queries_about_keys_are_answered(agree, sql):
    agree(sql)
