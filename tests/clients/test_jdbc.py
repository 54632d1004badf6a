"""The PostgreSQL JDBC driver. `Jdbc.java` uses it, and prints what it learns."""

import subprocess
from pathlib import Path

from harness import maven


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
