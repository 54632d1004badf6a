# k42: `RESTRICT` and `CASCADE` overlooked a view that was made at the same time

**How it showed.** One connection made a view and another dropped its table with `RESTRICT` or `CASCADE`, either of them
in a transaction. Both committed, and the view failed when it was read. It was found in the second try at k1.

**Cause.** A commit checked only the names that it changed. The two change different names, and each rests on the other's.

**Fix.** An edit may state a premise, which is checked again inside the commit. A new view requires that what it reads
still exists. Such a drop requires that no more views depend on what it drops.

**Test.** `test_k42_…` in `tests/bugs/test_clients.py`, for tables and views.

**Cost.** A transaction that makes a view gets 40001 also after a bare `DROP TABLE` of what the view reads.

**Second try.** A table was dropped with `CASCADE` and made again with other columns, and the view still committed, and
failed when it was read. The premise asked only for the name. It now asks for the same table, or for one with the same
columns, which the view would have followed anyway. `test_k42_a_view_does_not_commit_…` shows it.

**Second try**, in both orders at two coordinators. What the view reads was replaced by a view or a table with other columns or
types, and a view that came last got 40001. Two views that are replaced at once can still come to read each other, and then give 42P17.

**The circle.** Each of the two checked for a circle only among the views that it saw. A new view's premise now also asks, inside the commit,
that nothing which it reads leads back to it. The later transaction gets 40001. `test_k42_views_that_are_replaced_at_once_…` shows it, through a third view.
