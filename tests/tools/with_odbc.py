"""Uses PostgreSQL's ODBC driver as a report tool does. The environment names the server."""

import datetime
import decimal
import os

import pyodbc

KEYS = {"Server": "HOST", "Port": "PORT", "Database": "DATABASE", "Uid": "USER", "Pwd": "PASSWORD"}
settings = "".join(f"{key}={os.environ['PG' + name]};" for key, name in KEYS.items())
cursor = pyodbc.connect("Driver={PostgreSQL Unicode};" + settings).cursor()
cursor.execute("""CREATE TABLE parcels
    (id int PRIMARY KEY, depot varchar(4), kg numeric(8, 2), due date, UNIQUE (depot, due))""")
row = (1, "Köln", decimal.Decimal("2.5"), datetime.date(2026, 1, 2))
cursor.executemany("INSERT INTO parcels VALUES (?, ?, ?, ?)", [row])
cursor.commit()

print(cursor.execute("SELECT * FROM parcels WHERE id = ? AND due > {d '2026-01-01'}", 1).fetchall())
print([(it.table_name, it.table_type) for it in cursor.tables(schema=os.environ["PGUSER"])])
print([(it.column_name, it.type_name, it.column_size) for it in cursor.columns("parcels")])
print([it.column_name for it in cursor.primaryKeys("parcels")])
print([it.column_name for it in cursor.statistics("parcels")])
