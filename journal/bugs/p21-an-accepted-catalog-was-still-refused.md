# p21: a catalog that one coordinator had accepted was still refused by another

**How it showed.** Right after `ALTER SYSTEM ACCEPT CATALOG`, a query at the second coordinator failed with
55000. While it refused, that coordinator also took over a query from the old catalog's journal.

**Cause.** It learned of the acceptance only in its next round. Takeovers, and Flight SQL's list of tables,
did not ask whether the catalog was believed.

**Fix.** Before it refuses, a coordinator reads the catalog again. If that now accounts for every stamp, it
waits for a round. Takeovers and the list wait for belief as statements do.

**Test.** `test_p21_…` in `tests/bugs/test_catalog.py`. The takeover has no test.

**Cost.** None.

**Second try.** A write that followed at once at the other coordinator failed with 40001, which is p40.
