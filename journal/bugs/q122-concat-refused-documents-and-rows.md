# q122: `concat` and `format` refused `jsonb`, rows and UUIDs

**How it showed.** `concat(document, 'x')` was 42883, though `document::text` worked.

**Found by** its fixer, while comparing calls on rows with PostgreSQL for q112.

**Cause.** Typing prints each argument, but DataFusion's planner came first and asked whether Arrow could cast it to text.

**Fix.** `functions/stock.rs` lets such arguments pass as a plan is written, as it does decimals.

**Test.** `test_q122_…` in `tests/bugs/test_statements.py`.

**Second try.** `concat`, `concat_ws` and `format` of 37 kinds of value beside `jsonb` and UUIDs held.
