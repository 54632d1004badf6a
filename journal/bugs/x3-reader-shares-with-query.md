# x3: a reader read a view's `WITH` query

**How it showed.** A subquery with the alias `"r′1′1"` was served the result of the view's `r`, with all its
rows and columns.

**Cause.** Copies of a `WITH` query were known only by their alias, over the whole pasted plan.

**Fix.** Copies are reconciled before views are put in, so within one text only. A view's `WITH` queries carry
the number of that use of the view in their names, so no two texts have a mark in common.

**Tests.** `test_x3_…` in `tests/bugs/test_security.py`, `tests/test_non_interference.py`, and the test of
draws in `tests/test_views.py`.

**Cost.** None.

**Second try.** Every form of query, nested, with the view's own words for aliases and `WITH` queries, told nothing
(`test_no_form_of_query_meets_a_hidden_row`).
