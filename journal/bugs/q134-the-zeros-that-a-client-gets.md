# q134: where scales meet, the client gets other trailing zeros (open)

**How it shows.** `unnest(ARRAY[k::numeric(5, 2), 1.5])` gives 1.50, where PostgreSQL has 1.5. The number is the same, and its cast to text is right.

**Found by** a tester of the fixes of memory, in a second try at c45. `docs/dialect.md` admitted it.

**Cause.** A column of decimals has one scale. [q34](q34-zeros-in-text.md) makes it a plain `numeric` only in a statement that prints or stores a number.

**Tried.** Nothing beyond q34. To do so in every statement would make `coalesce(price, 0)` several times slower.

**Test.** `test_q134_…` in `tests/bugs/test_statements.py`, expected to fail.
