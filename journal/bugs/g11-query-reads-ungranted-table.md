# g11: a query read a table that its user was never granted

**How it showed.** While the query listed a bucket, a table that it was granted was dropped and made anew. It
returned the new table's rows. A view that was narrowed meanwhile was as stale.

**Cause.** Users and views were sent to the planning process once, as the statement began. Tables were pinned
later, by name.

**Fix.** After pinning, the users and views are asked for again. If they have changed, the statement is
checked anew. It is pinned anew only if its own views or tables have changed, so others' grants cannot starve
it.

**Tests.** `test_g11_…` in `tests/bugs/test_gaps.py`.

**Cost.** One more small read of the catalog for each statement, unless an administrator runs it and it has no
view.

**Second try.** A `REVOKE` at another coordinator held at once for a prepared query in a repeatable
transaction.
