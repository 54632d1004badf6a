# n8: some expressions differ from PostgreSQL's (what is left is on purpose)

**How it shows.** [The docs](../../docs/dialect.md#where-it-differs-from-postgresql) list each.

**Found by** a review of what the docs and the journal admit. A second review went through that list, and asked of each line whether it is silent, and wrong.

## Fixed

| Difference | Cause | Fix |
|---|---|---|
| `nullif(-0.0, 1)` was 0. `nullif` of a volatile `numeric` lost its zeros, and that of a volatile interval was refused. | The operands were normalised to be compared, and DataFusion yields what it compares. | `functions/choices.rs` compares keys, and yields the operand. |
| `greatest(-0.0, 0.0)` was not the first of the two. | Arrow orders floats by their bits. | The same. |

**Cost.** These three functions of floats run in kernels of our own, which were not timed. Nobody but their fixer has tried to break them yet.

## Left

| Difference | Why it stays |
|---|---|
| An overflow inside a formula (q48), summer time all year (q137), exact sums of floats, `cbrt` | Ours is the true value. PostgreSQL gives 3.0000000000000004 for `cbrt(27)`, and its sums depend on the order of the rows. |
| `generate_series(1, 2) + NULL`, and a choice that a constant decides in `CREATE TABLE AS` | PostgreSQL's row and its rounding come from folding a constant: with the same value in a column, it answers as we do. To copy the second would drop digits that nobody asked to round. |
| Which of equal values a group, `min` or `max` shows: zeros of either sign, 1.5 and 1.50, `1 day` and `24 hours`, `jsonb`, `char(n)` | They are equal, SQL leaves the choice open, and PostgreSQL's depends on its plan. A group of only -0 shows 0. To show its sign is possible, at one more aggregate in every grouping by a float. |
| Text compares by code point, and letters are Unicode's | PostgreSQL's answers depend on its locale, so there is no one answer to match. Other collations are a feature. |
| `varchar`, `name` and `"char"` are described as `text` | The values are PostgreSQL's. Another type would change what the programs of released versions are told. |
| One scale for a column in Arrow and Parquet | [Those formats have no other decimal](q62-a-numeric-leaves-with-20-decimals.md). No stored digit is dropped in silence. |
| The Julian day of a time just after midnight has 20 decimals, and not up to 28 | They tell every microsecond apart. A fix gave all of them, and was undone, since [such a day could not leave a table](sql36-a-stored-julian-day.md). |
| The column `value` of a series | Programs that follow the released docs read it by that name. |
| A list of lists is no array of two dimensions. Maps, structs and `array_distinct` | PostgreSQL has none of them. Files hold ragged lists, which such an array cannot. |
| Which of two errors is raised, or whether that of a dropped row is | SQL defines no order, and PostgreSQL's is its plan's. No row differs. |
| `clock_timestamp()` | A cluster has no one clock. |
| All other lines | Each is a clear error here, or an answer where PostgreSQL has an error. |

[q4](q4-computed-column-rounds.md) and [q132](q132-a-precision-that-only-the-catalog-knows.md) were read again too. In both, two tables that need different answers were stored as the same bytes, so no rule can be right for both.

**Tests.** `tests/bugs/test_equal_values.py`. `test_n8_…` in `tests/bugs/test_open_limits.py` is expected to fail.
