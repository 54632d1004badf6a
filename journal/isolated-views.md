# Views that are computed apart

**The problem.** [An error travels with its row](deferred-errors.md), so most expressions of a view raise none for a row that the view
hides. Those that still did were listed as harmless, since "the reader cannot choose what it computes"
([x24](bugs/x24-some-expressions-of-a-view-meet-hidden-rows.md)). That was wrong. The reader chooses which rows it is computed *for*:
a leakproof condition goes down to the scan, so `WHERE pay > 1999` failed and `WHERE pay > 2000` did not. That is a binary search.
Join keys do the same through runtime filters, and a `LIMIT` through the rows that a sort keeps.

The kind is also wider than that list. A row on which the *hiding condition itself* fails, as `code::int = 1` does on `n/a`, is
never shown, and its error cannot be spared. So is every row, if `= (SELECT …)` finds two values.

| Option | Outcome |
|---|---|
| Defer the remaining errors too | Three rounds had been spent on it, and it cannot help where the hiding condition fails. |
| Drop a row whose condition fails | A wrong answer, in silence. |
| Stop conditions at the barrier | Leaves runtime filters, the pruning of NULL keys, top-N lists and limits, each with its own path into a view. |
| Compute every hiding view apart | A lookup through the plainest view would read all of its table. |
| Compute a view apart only if it can fail on a row that it does not show | **Chosen.** One mechanism, that of `WITH … MATERIALIZED`, closes all those paths. |

**The rule** is in `crates/dialect/src/barrier/isolation.rs`. The view is optimized alone, and its errors are deferred. If anything that can
raise one is then left at or below a node that drops rows, the view is isolated. The rule lists no kinds, so a new gap in the deferral
isolates a view and leaks nothing. Errors of *values* are stored beside the rows, so that `SELECT ratio FROM v WHERE id <> 4` still does
not fail on row 4. A sorted view stores its keys, and is sorted again.

Two more paths were found by reading:

- A reader's condition on a column whose value can be an error went below the view's joins, where it could raise that error beside a volatile
  condition. It now stays at the top of the view.
- The planner takes arithmetic on floats and times for infallible, to get better plans. In a query with a hiding view it counts as fallible.

**Shown by** `test_a_reader_cannot_choose_the_hidden_rows_on_which_a_view_fails`: 31 drawn views and 12 searches, in two databases that
differ in which hidden row fails. All four parts of it failed before. One run of 75 such views over 2,000 rows found no difference
in 900 queries, of which 468 failed in both databases. With no failing row, the reader got an administrator's answers.

**Cost.** An isolated view is computed whole and stored for each query, in the columns that the query reads. A lookup or a `LIMIT` no longer
skips any of it. The commonest such view is `WHERE department = (SELECT …)`, and `IN` avoids that. A view with any expression that can fail is
optimized twice. Neither was timed.

**Left.** Whether the view fails at all is one fact that the reader learns, and its select list can tell which volatile item fails.
A sum of `integer`s is taken never to overflow, which needs four billion rows in one group.

**Measured in the [second try](bugs/x24-some-expressions-of-a-view-meet-hidden-rows.md).** A lookup by id in a view of 3 million rows, in milliseconds of the nodes' processor
time. Each is the mean of three runs on a busy machine, with optimised builds.

| The view's condition | Before | Now |
|---|---|---|
| `dept IN (SELECT …)` | 13 | 16 |
| `dept = (SELECT max(…) …)` | 13 | 10 |
| `extract(year FROM day) >= 2020` | 13 | 3 |
| `dept = (SELECT …)` | 20 | 293 |
| `created::date >= '2020-01-01'` | 10 | 380 |
| `created + interval '1 day' > '2020-01-01'` | 10 | 386 |
