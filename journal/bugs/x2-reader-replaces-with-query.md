# x2: a reader replaced a view's `WITH` query

**How it showed.** `WITH "allowed′1" AS (…)` took the place of the view's `allowed`, and showed the hidden
rows.

**Cause.** The names of `WITH` queries were made unique twice: once for each text, and once for the pasted
whole. The second run bound the view's references again.

**Fix.** Each view is planned by itself. Its reader is planned against a table with the view's columns, which
the view's plan replaces afterwards (`crates/dialect/src/views/sealed.rs`). No run of naming sees both. An
alias of the form of a generated name is refused.

**Tests.** `test_x2_…` in `tests/bugs/test_security.py`, and `tests/test_non_interference.py`.

**Cost.** A table alias with `′` and a digit in it fails with `42939`.

**Second try.** A reader's `WITH` queries named as the view's own, as its table and as its barrier changed
nothing or were refused.
