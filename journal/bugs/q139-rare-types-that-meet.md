# q139: a few rare types meet otherwise than in PostgreSQL

**How it shows.** Three cases were right before the fixes of q117, q119 and q133:

- `USING` of a `numeric(10, 2)` and a `numeric(38, 20)` has 20 decimals, and cannot be grouped by its left column.
- `USING` of a `timestamp` and a `timestamp(0)` is another key of grouping sets than its left column.
- A `varchar` in a set operation with a `name` is taken for a `varchar`.

Three are older. A padded constant that comes first in `INTERSECT` or `EXCEPT` does not match a `char(n)`. A `varchar` after a `NULL` in a set
operation is taken for text. And `coalesce` of a `name`, a text and a constant is not cut to 63 bytes.

**Found by** a tester, in second tries at those fixes.

**Cause.** By reading: a declared `numeric(38, 20)` has the very type of a plain one, and the marks of `varchar` and `name` are handed on by each construct in its own way.

**Tried at first.** No fix. Those fixes were not undone, since what they mend is commoner.

**Test.** `test_q139_…` in `tests/bugs/test_remainders.py`.

**Its test was broken.** All eight cases failed in their setup, with 53000: two copies on one worker. With one copy, the earlier program gave seven wrong answers and one error 42803.

**Fix.** [One declared type](../declared-types.md), and one rule for where types meet. `USING` follows PostgreSQL: the shared column is a side's own only if that has the type and the modifier of both.

**Second try,** by a tester. It held in about 45 meetings of `char(n)`, `varchar`, `text`, `name` and numerics: choices, comparisons, `USING`, set operations and `CREATE TABLE AS`. The folders of three released versions opened whole.
`SELECT '1' INTERSECT SELECT 1` is refused, as it was before.
