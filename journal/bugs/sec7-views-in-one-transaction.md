# sec7: a transaction that made many views took quadratic memory

**Found by** an independent test of rights and stress. A thousand views in one transaction took up to 1.9 GiB.

**Cause.** The premise of each `CREATE VIEW` held the whole catalog as it was. So each later edit copied all views, and every copy lived until the commit.

**Fix.** The premise holds only the ids and columns of what the view reads. Copies of the list of views share the views themselves, and `OR REPLACE` copies none.

**Cost.** None is known.

**Test.** `test_sec7_…` in `tests/bugs/test_coordinator_memory.py`.

**Second try,** by an independent test of the core. The fix held for 2,000 views in a transaction.
