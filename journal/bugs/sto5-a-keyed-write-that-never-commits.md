# sto5: beside a steady writer, a write to a table with a key never committed

**How it showed.** One session inserted single rows into a table of four million. Another's `COMMIT` of one new key scanned the table 99 times, and failed with 40001. A lone bulk insert ran 46 times.

**Found by** an independent test of stored tables and the catalog.

**Cause.** A write committed only if nobody had added a row since its check. That check read the whole table, or was the whole statement, so it lost to every shorter write.

**Fix.** A write that comes second keeps its files, and takes a turn at the table: a lease in the catalog, during which no other write to it commits, at any coordinator.
It checks its keys against only the files that are new. A turn lasts 2 s, or twice what the last check took, and at most a minute. A lone statement runs again only if a key is the same.

**Cost.** A commit to a table with keys reads one more row. It may wait for another's check.

**Considered.** The smaller check alone. A million new rows still take longer to group than the gap between single inserts.

**Tests.** `test_sto5_…` in `tests/bugs/test_storage.py`.

**Second try.** The checker found that a refused insert now had a `finished` row under its client's application: that of the check. The check is now recorded under the application `pivotwell`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
