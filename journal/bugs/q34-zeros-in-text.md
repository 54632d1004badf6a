# q34: the text of a `numeric` had the wrong trailing zeros

**How it showed.** `'EUR ' || coalesce(n, 0)` was `EUR 0.00`, and `avg(a)::text` was `4.8`. A first fix printed each branch by
itself, which could not reach through a subquery, a view or a table.

**Cause.** An Arrow column has one scale, and PostgreSQL has one for each value.

**Fix.** A plain `numeric` has a scale for each value ([q31](q31-tiny-numerics.md)). In a statement that makes text of a number
or stores a plain `numeric`, values of different scales become such where they meet: in a choice, an array, `VALUES` or a set
operation. The first fix is gone.

**Test.** `test_q34_…` in `tests/bugs/test_sql.py`, and `tests/test_plain_numerics.py`.

**Cost.** In those statements such choices are slower. Others keep them in 128 bits, so a number that reaches the client as a number
can still have other zeros.

**Second try.** Twenty ways to make text of a choice were as in PostgreSQL. A quoted number in a `UNION`, and an array that an item of another scale was added to or removed from, had other zeros. So had `greatest(0, price)` of a price of 0.00, since it did not choose the first of equal values. All are fixed.
