# x1: a reader got the columns that a view leaves out

**How it showed.** A chain of `|> ORDER BY` over decoy tables returned every salary through a view of ids and
names.

**Cause.** A view's text was pasted into its reader's query. For a sort key that its input lacks, DataFusion
adds the column to any projection below that can have it, also inside the view.

**Fix.** Each view is planned by itself. Its reader is planned against a table with the view's columns, which
the view's plan replaces afterwards (`crates/dialect/src/views/sealed.rs`). There is nothing below that table
for a sort to reach. The two are still optimized as one.

**Tests.** `test_x1_…` in `tests/bugs/test_security.py`, and `tests/test_non_interference.py`.

**Cost.** A view is typed once more for each statement, to check it by itself. An error in lowering a plan
that has a barrier is now concealed too.

**Second try.** Some 90 statements of a reader against five kinds of view: hidden names in each clause,
generated names, failing filters, `LATERAL`, `WITH`, `EXPLAIN`, `COPY`, cursors and parameters. None showed a
hidden row or value.
