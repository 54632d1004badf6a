"""Uses ibis, and prints what it learns."""

import os

import ibis

database = ibis.postgres.connect(port=int(os.environ["PGPORT"]))
parcels = ibis.memtable({"id": [1, 2, 3], "depot": ["a", "b", "a"], "kg": [1.5, None, 2.0]})
database.create_table("parcels", parcels)
database.insert("parcels", parcels.filter(parcels.id == 1))
stored = database.table("parcels")
print(dict(zip(stored.columns, map(str, stored.schema().types), strict=True)))
totals = stored.group_by("depot").agg(kg=stored.kg.sum(), n=stored.count()).order_by("depot")
print(totals.to_pyarrow().to_pylist())
database.create_view("totals", totals)
print(database.sql("SELECT max(n) AS most FROM totals").execute()["most"].tolist())
print(sorted(name for name in database.list_tables() if not name.startswith("ibis_")))
