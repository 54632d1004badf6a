# c31: a scan of 40 stored texts was refused now and then on 192 MiB

**How it showed.** On a loaded machine a scan asked for 37 MiB, for a page of each column, and was refused though it had the worker
to itself. A file of 60 texts in pyarrow's pages failed every time.

**Cause.** A scan held a page of every column at once, and could do with no less. Such a worker can reserve 48 MiB, and only if the
process has that much room.

**Fix.** A scan whose pages are refused, or would take over half the pool, decodes one column after another into a spill file. It
then reads their batches side by side (`scan/staged.rs`). So it needs the pages of one column, however many there are.

**Tests.** `test_c31_…` in `tests/bugs/test_budgets.py` and in `test_stability.py`.

**Cost.** Such a row group is written to disk and read again, and a filter spares none of its decoding.

**Second try.** Files of 60 long texts, with lists, structs, a dictionary, missing columns and partitions, were read on 192
MiB from a disk, a bucket, a stored copy and an Iceberg table with deletes. Under six filters, one of them a join's, 13
answers were DuckDB's, and a sample had the rows that it has alone. The three that were tried before the fix ended in 53200.
