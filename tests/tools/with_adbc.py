"""Uses ADBC's driver for PostgreSQL, and fails unless it reads back what it stored."""

import datetime

import pyarrow
from adbc_driver_postgresql import dbapi

rows = pyarrow.table(
    {
        "id": [1, 2],
        "name": ["a\tb", None],
        "kg": [1.5, None],
        "day": [datetime.date(2026, 1, 2), None],
        "at": [datetime.datetime(2026, 1, 2, 3, 4, 5), None],
        "stops": [[1, 2], None],
    }
)
with dbapi.connect("postgresql://") as connection, connection.cursor() as cursor:
    assert cursor.adbc_ingest("ingested", rows) == 2
    assert cursor.adbc_ingest("ingested", rows, mode="replace") == 2
    connection.commit()
    cursor.execute("SELECT * FROM ingested WHERE id > $1 ORDER BY id", (0,))
    assert cursor.fetch_arrow_table() == rows
    assert connection.adbc_get_table_schema("ingested") == rows.schema
    objects = connection.adbc_get_objects(table_name_filter="ingested").read_all()
    assert "stops" in str(objects.to_pylist())
