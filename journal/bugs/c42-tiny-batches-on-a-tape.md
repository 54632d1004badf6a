# c42: `count(DISTINCT text)` under a `CUBE` failed with 53200

**How it showed.** On workers of 192 MiB, over 300,000 texts of 256 bytes: "an allocation of 16.0 KiB was refused".

**Found by** a tester of the joins, plans and budgets.

**Cause.** The rows of states of the few giant groups made the stage's batches tiny. The sorted merge of [c27](c27-one-group-must-fit.md)
put the texts of each into a buffer of 16 KiB, and then on a tape, which held batches until their *rows* weighed 2 MiB. Those kept 100 MiB alive.

**Fix.** A tape compacts what it holds, and counts each array. The merge joins tiny batches before it writes and sorts them.

**Test.** `test_c42_…` in `tests/bugs/test_budgets.py`.

**Cost.** One more copy of rows that are on their way to disk, if they are a slice.

**Second try.** `count(DISTINCT text)` beside `mode`, under a CUBE and 12 ROLLUPs on 192 MiB, agreed with PostgreSQL.
