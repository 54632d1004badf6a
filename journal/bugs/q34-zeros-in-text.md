# q34: the text of a `numeric` had the wrong trailing zeros

**How it showed.** `'EUR ' || coalesce(n, 0)` was `EUR 0.00`, and `avg(a)::text` was `4.8`.

**Cause.** An Arrow column has one scale, and PostgreSQL has one for each value.

**Fix.** Where text is made of a `CASE`, a `coalesce`, a quotient or an average, each branch is printed by itself, and a
quotient from its operands.

**Test.** `test_q34_…` in `tests/bugs/test_sql.py`.

**Cost.** A printed average also computes its sum and its count.

**Tried and left.** Once the value has passed through a column, its scale is gone: 0 and 0.00 are the same 128 bits of
the same type. Keeping it would take a second column beside every `numeric`, in plans and in files. A test that is
expected to fail shows this.
