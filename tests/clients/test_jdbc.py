"""The PostgreSQL JDBC driver. `Jdbc.java` uses it, and prints what it learns."""

import contextlib
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from harness import maven
from harness.postgres import Postgres


def test_metadata_parameters_and_fetch_size(small, view):
    driver = maven.jar("org.postgresql:postgresql:42.7.13")
    url = f"jdbc:postgresql://{small.cluster.addresses['sql']}/pivotwell"
    java = ["java", "-Xmx256m", "-Duser.timezone=Europe/Berlin", "-cp", driver]
    ended = subprocess.run(
        [*java, Path(__file__).with_name("Jdbc.java"), url], capture_output=True, text=True
    )
    assert ended.returncode == 0, ended.stderr
    learned = dict(line.split(": ", 1) for line in ended.stdout.splitlines())
    assert {"int8", "numeric", "timestamptz"} <= set(learned.pop("types").split(";"))
    assert set(learned.pop("privileges").split(";")) == {"a"}
    assert {name: value for name, value in learned.items() if value} == {
        "product": "PostgreSQL",
        "catalogs": "pivotwell",
        "schemas": "information_schema;pg_catalog;public;system",
        "tables": f"b TABLE;{view} VIEW",
        "columns": "id int4 1;big int8 4;single float4 5;price numeric 7;instant timestamptz 11",
        "price": "12 2",
        "functions": "date_trunc",
        "keywords": "true",
        "longest name": "63",
        "shape": "numeric 2 _int4 false",
        "bound": "1 19.99 2024-02-29 2024-02-29T12:30:45.123456 [1, 2, 3]",
        "fetched": "25000",
        "copy": "1,ant",
        "session": "public true 2",
    }


def test_k3_the_driver_prepares_again_for_a_replaced_table(small):
    driver = maven.jar("org.postgresql:postgresql:42.7.13")
    url = f"jdbc:postgresql://{small.cluster.addresses['sql']}/pivotwell"
    command = ["java", "-Xmx256m", "-cp", driver, Path(__file__).with_name("Replaced.java"), url]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.stdout.split() == ["42.0"] * 8 + ["42.5"] * 8, ended.stderr


def test_k53_the_driver_rounds_no_numeric_to_an_earlier_scale(small):
    driver = maven.jar("org.postgresql:postgresql:42.7.13")
    url = f"jdbc:postgresql://{small.cluster.addresses['sql']}/pivotwell"
    command = ["java", "-Xmx256m", "-cp", driver, Path(__file__).with_name("Scales.java"), url]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.stdout.split() == ["1.5"] * 16 + ["1.125"] * 16, ended.stderr


def test_edge_values_are_stored_found_and_read_as_in_postgres(small):
    driver = maven.jar("org.postgresql:postgresql:42.7.13")
    java = ["java", "-Xmx256m", "-Duser.timezone=Europe/Berlin", "-cp", driver]

    def printed(address: str, database: str, user: str) -> list[bytes]:
        url = f"jdbc:postgresql://{address}/{database}?user={user}&prepareThreshold=2"
        ended = subprocess.run(
            [*java, Path(__file__).with_name("Edges.java"), url], capture_output=True
        )
        assert ended.returncode == 0, ended.stderr
        return ended.stdout.splitlines()

    with contextlib.closing(Postgres()) as server:
        url = urlsplit(server.url)
        expected = printed(f"{url.hostname}:{url.port}", url.path[1:], url.username)
    assert printed(small.cluster.addresses["sql"], "pivotwell", "analyst") == expected
