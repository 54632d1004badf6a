"""Ways past a row policy. `tests/rights/test_policies.py` has what works."""

import pytest

from harness import iceberg, s3
from harness.cluster import Cluster
from tests.rights.conftest import (  # noqa: F401
    User,
    ann,
    ben,
    boss,
    cluster,
    log_in,
    new_analyst,
)

OWN_ROWS = """CREATE POLICY own ON {table} FOR SELECT USING (who = current_user);
    ALTER TABLE {table} ENABLE ROW LEVEL SECURITY"""


@pytest.fixture
def table(ann, ben) -> str:  # noqa: F811
    """It is ann's, and ben sees its first row."""
    ann(f"""CREATE TABLE t AS FROM (VALUES (1, '{ben}'), (2, 'boss')) v(id, who);
        {OWN_ROWS.format(table="t")};
        GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT ALL ON t TO {ben}""")
    return f"{ann}.t"


def test_pol3_a_refresh_shows_the_owner_no_row_of_the_refresher(boss, ben, table):  # noqa: F811
    ben(f"CREATE MATERIALIZED VIEW kept AS SELECT id FROM {table}")
    boss(f"REFRESH MATERIALIZED VIEW {ben}.kept")
    assert ben("FROM kept") == [(1,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM system.queries WHERE user_name = 'boss'",
        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'boss'",
        "SELECT count(*) FROM pg_policies",
        "SELECT count(*) FROM {} WHERE who = 'boss'",
    ],
)
def test_pol7_nor_anything_that_the_refreshers_login_sees(boss, ann, ben, table, query):  # noqa: F811
    ann("""CREATE POLICY more ON t
        USING (who = session_user OR current_setting('is_superuser') = 'on')""")
    ben(f"CREATE MATERIALIZED VIEW kept AS {query.format(table)}")
    boss(f"REFRESH MATERIALIZED VIEW {ben}.kept")
    assert ben("FROM kept") == [(0,)]


@pytest.mark.parametrize("name_is_known", [False, True])
def test_pol5_an_iceberg_table_that_is_renamed_elsewhere_shows_no_hidden_row(
    tmp_path, name_is_known
):
    with s3.Store() as store, iceberg.Catalog(tmp_path, store, "s3://lake/open/ice") as catalog:
        catalog.tables.create_namespace("freight")
        secrets = s3.environment(store.url) | {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
        allow = ["s3://lake/open", catalog.url]
        with Cluster(tmp_path / "cluster", allow, workers=1, environment=secrets) as own:
            with own.connect() as first:
                first.execute("CREATE USER boss SUPERUSER PASSWORD 'boss'")
            admin = User(own, "boss")
            admin("CREATE USER ben PASSWORD 'ben'")
            admin(f"ATTACH '{catalog.url}' AS lake (TYPE iceberg, NAMESPACES 'freight')")
            admin("""GRANT USAGE ON SCHEMA freight TO ben;
                ALTER DEFAULT PRIVILEGES IN SCHEMA freight GRANT SELECT ON TABLES TO ben""")
            admin("CREATE TABLE freight.t AS FROM (VALUES (1, 'ben'), (2, 'other')) v(id, who)")
            admin(OWN_ROWS.format(table="freight.t"))
            reader = User(own, "ben")
            with admin.connection, reader.connection:
                assert reader("SELECT id FROM freight.t") == [(1,)]
                if name_is_known:
                    admin("CREATE TABLE freight.u AS FROM (VALUES (3, 'all')) v(id, who)")
                    catalog.tables.drop_table("freight.u")
                catalog.tables.rename_table("freight.t", "freight.u")
                assert reader("SELECT id FROM freight.u") == [(1,)]


@pytest.mark.parametrize(
    "sql",
    ["INSERT INTO {} VALUES (3, 'other') RETURNING id", "UPDATE {} SET who = 'other' WHERE id = 1"],
)
def test_pol6_a_write_that_reads_makes_no_row_that_it_cannot_see(ann, ben, table, sql):  # noqa: F811
    ann("""CREATE POLICY adds ON t FOR INSERT WITH CHECK (true);
        CREATE POLICY changes ON t FOR UPDATE USING (true)""")
    assert ben.refusal(sql.format(table)) == "42501"
