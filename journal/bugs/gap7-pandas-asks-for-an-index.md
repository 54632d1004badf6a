# gap7: `DataFrame.to_sql` failed with its default arguments

**Found by** an independent test of other testers' leads.

**How it showed.** 0A000, "CREATE INDEX is not supported".

**Cause.** pandas asks for an index on the frame's own.

**Fix.** A plain index changes no answer. So `CREATE INDEX` checks its table and its columns, and builds nothing. A unique, partial or computed one is still refused.

**Cost.** The catalog does not list it, and there is no `DROP INDEX`.

**Test.** `test_gap7_…` in `tests/clients/test_python.py`.

**Second try,** by an independent test of this fix. It held. An unknown method and a table's name are accepted, where PostgreSQL refuses.
