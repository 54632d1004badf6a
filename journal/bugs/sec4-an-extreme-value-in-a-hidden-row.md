# sec4: one infinity in a hidden row lets a reader search for that row's values

**How it showed.** A view computed `extract(year FROM x)`, and hid a row whose `x` was `infinity`. `pay > 73518` failed and `pay > 73519` did not, which gave that row's pay.

**Found by** an independent test of rights and hiding views.

**Cause.** Views trusted the list of over 80 functions that the planner takes for harmless. It went by names, and nothing tested it.

**Fix.** A view trusts only what `dialect/src/effects/total.rs` lists, and takes any other expression to fail: also regular expressions, `ntile`, and ranges with an offset.
The trial of a call's constants on one value is gone. The planner keeps its longer list, where a mistake tells nothing.

**Cost.** More views are [computed apart](../isolated-views.md): those with `date_trunc`, `extract`, `round` or a regular expression in a condition or a key, unless it becomes a plain range.
`tests/test_overflowing_views.py` asserted that views with the first two are not, which was the leak. Those two cases now use other conditions.

**Tests.** `test_sec4_…` in `tests/bugs/test_hidden_values.py`. `sec4_…` in `executor/src/program/edge_values.rs` runs every trusted function, operator and cast on all pairs of the extreme values of 21 types,
and fails if a listed function was never run. Another runs every registered aggregate and window that a view would trust.
It found five that fail in a sliding frame, and two that fail without an argument. Those forms are no longer trusted.

**Second try.** It held in an independent test of 618 pairs of expression and type.
