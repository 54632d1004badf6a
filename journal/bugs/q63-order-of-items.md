# q63: the items of an array lost their order

**How it showed.** Over 200,000 arrays, `(SELECT x FROM unnest(r) x LIMIT 1)` was not the first item in 96,471.
`row_number() OVER ()` beside it was as wrong, `ARRAY(VALUES (b), (a))` was shuffled, and `SELECT id, unnest(r) … ORDER
BY id` mixed the items of each row.

**Cause.** A correlated subquery becomes a join, and its limit a window by outer row. Neither keeps an order that has no
key. Nor does a sort keep that of its ties.

**Fix.** `typing/order.rs` gives such rows a key: the position in the array, the number of the row of `VALUES`, or the
value of a series. It does so under a correlated call or limit, and for the ties of a sort right above `unnest`.

**Test.** `test_q63_…` in `tests/bugs/test_statements.py`.

**Cost.** One more list is unnested and sorted by. Not timed.

**Left as it is.** An uncorrelated series of more than one slice, and a `UNION ALL` of tables, come in no order, which
SQL allows. To sort them would make `LIMIT` read all of their rows.

**Second try.** Split texts, JSON elements, two arrays side by side, `OFFSET`, and `array_agg` or `row_number` over a `LATERAL`
item held.
