# k69: some errors over Flight SQL did not fail their transaction

**How it showed.** `to_sql(…, if_exists="replace")` of pandas drops a table and then fails, since ingestion is refused. The connection's next `commit()` made the drop last.

**Found by** a tester of the clients and connectors.

**Cause.** Only some of the ways out of `DoPut` failed the transaction. Nor did an error in encoding an answer's rows.

**Fix.** All that `DoPut` does before it runs a statement is one step, whose error fails the transaction. So do those of parameters and of encoding.

**Test.** `test_k69_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** A tester found that an invalid header, and a text of over 16 MiB, still left the transaction open. Both are mended, and tested.
