# cli37: `psql` printed a text from Parquet only up to its NUL

**Found by** an independent test of the SQL.

**How it showed.** A text with a NUL was stored from a Parquet file or from `U&'LHR\0000lost'`. It was kept and sent whole, but `psql` printed `LHR`.

**Cause.** Text from Parquet was not searched, and the tokenizer takes that escape.

**Fix.** As in PostgreSQL, the escape is 42601, and a write to a stored table refuses such a text with 22021, at any depth.
External tables and older stored ones can still have one, so the PostgreSQL port refuses to send it. `regexp_replace` can name it, and so remove it.
A merge of small files is not checked, since it must go on for what earlier versions stored.

**Not chosen.** To refuse it in the scan. That is the hottest path, and would refuse files that can be counted, filtered and read over Flight SQL rightly.

**Tests.** `test_cli37_…` in `tests/bugs/test_kept_values.py`.

**Cost.** Each text that is stored or sent to a PostgreSQL client is searched once. Not timed. Clients that go by a value's length, such as psycopg 3, used to get such a text whole.
A write's plan has one more field between nodes.

**Second try.** It found [cli47](cli47-a-nul-in-the-catalog.md).

**The exports' fuzzer** read a text with a NUL over the PostgreSQL port, and stored it. It now compares such a text with the NUL spelt out, and demands that the load is refused and stores nothing.
