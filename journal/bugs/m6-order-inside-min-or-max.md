# m6: `min` and `max` with an `ORDER BY` failed

**Showed.** `min(id ORDER BY s)` was 22000 once the table took two tasks.

**Cause.** DataFusion declares a state for the order's column, and these functions yield none.

**Fix.** Typing drops the order of every aggregate whose result it cannot change.

**Tests.** `test_m6_an_order_inside_min_or_max_is_obeyed_or_refused`.

**Second try.** Eleven aggregates with an order, of numbers, booleans, intervals and arrays, had PostgreSQL's values. An error in
such a key goes unraised.
