"""The SQL of each page of the manual runs in the shell, on the tutorial's tables.

The made-up folder, bucket, Iceberg catalog and past moment are replaced by real ones.
"""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from harness import iceberg, paths, s3
from harness.cluster import Cluster
from tests.test_manual import MANUAL, named
from tests.tools import install

PASSWORD = "the manual's"
#: `test_tutorial.py` runs these, at full size and without users.
TESTED_APART = {"tutorial.md", "troubleshooting.md"}
FILES = {
    "prices.csv": "service;price\nexpress;9.50\n",
    "events.jsonl": '{"id": 1, "tags": ["late"]}\n',
    "incoming/monday.csv": "service,price\nexpress,9.50\neconomy,free\n",
}


def blocks(page: Path, language: str) -> str:
    return "".join(re.findall(rf"```{language}\n(.*?)```", page.read_text(), re.S))


@pytest.fixture(scope="module")
def data(tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("data")
    (folder / "incoming").mkdir()
    for name, text in FILES.items():
        (folder / name).write_text(text)
    install.deltalake().write_deltalake(folder / "orders", pa.table({"id": [1]}))
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data) -> Iterator[Cluster]:
    """With a store and a catalog of its own, since the examples have fixed names."""
    folder = tmp_path_factory.mktemp("manual")
    (folder / "password").write_text(PASSWORD)
    with s3.Store() as store, iceberg.Catalog(folder, store, "s3://lake/iceberg") as catalog:
        catalog.tables.create_namespace("freight")
        with Cluster(
            folder / "cluster",
            [data, "s3://lake", catalog.url],
            environment=s3.environment(store.url) | {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN},
            flags=["--admin-password-file", folder / "password", "--retention", "1 day"],
        ) as cluster:
            cluster.iceberg = catalog.url
            with cluster.connect(user="admin", password=PASSWORD) as admin:
                for place in (data, "s3://lake"):
                    admin.execute(f"COPY (FROM freight('scans', 0.01, 1)) TO '{place}/scans/'")
            yield cluster


@pytest.fixture
def admin(cluster):
    with cluster.connect(user="admin", password=PASSWORD) as admin:
        yield admin


@pytest.mark.parametrize(
    "page",
    [it for it in MANUAL if blocks(it, "sql") and it.name not in TESTED_APART],
    ids=lambda it: it.name,
)
def test_the_sql_of_a_page_runs(cluster, admin, data, page):
    sql = blocks(page, "sql")
    for table in ("customers", "shipments", "scans"):
        admin.execute(f"DROP TABLE IF EXISTS {table} CASCADE")
        if f"CREATE TABLE {table} " not in sql:
            admin.execute(f"CREATE TABLE {table} AS FROM freight('{table}', 0.01, 1)")
    real = {
        "'/data": f"'{data}",
        "s3://acme-lake": "s3://lake",
        "https://catalog.acme.com/api": cluster.iceberg,
        "2026-03-04 15:06:00+00": admin.execute("SELECT now()::text").fetchone()[0],
    }
    for made_up, value in real.items():
        sql = sql.replace(made_up, value)
    shell = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--user", "admin"]
    environment = {"PIVOTWELL_PASSWORD": PASSWORD}
    ran = subprocess.run(shell, input=sql, env=environment, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr


def test_the_example_of_flight_sql_runs(cluster, admin):
    admin.execute("CREATE OR REPLACE TABLE scans AS FROM freight('scans', 0.01, 1)")
    login = {"username": "admin", "password": PASSWORD}
    example = blocks(paths.ROOT / "docs" / "flight.md", "python")
    exec(example.replace('127.0.0.1:5434"', f'{cluster.addresses["flight"]}", db_kwargs={login}'))
    counts = "SELECT count(*), (SELECT count(*) FROM scans WHERE depot_id = 17) FROM depot_17"
    copied, expected = admin.execute(counts).fetchone()
    assert copied == expected > 0


def test_the_manual_names_every_setting(admin):
    settings = admin.execute("SELECT name FROM pg_settings WHERE name LIKE 'pivotwell.%'")
    names = {name.removeprefix("pivotwell.") for (name,) in settings}
    # The session sets that one by itself.
    assert names - named(r"`(?:pivotwell\.)?(\w+)[`=]") == {"has_temporary_tables"}
