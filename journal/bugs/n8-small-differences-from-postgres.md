# n8: some expressions differ from PostgreSQL's (open: it needs features)

**How it shows.** [The docs](../../docs/dialect.md#where-it-differs-from-postgresql) list each.

**Found by** a review of what the docs and the journal admit.

| Difference | Why it stays |
|---|---|
| An overflow inside a formula (q48), summer time all year (q137), `generate_series(1, 2) + NULL` | Ours is the true value. PostgreSQL's error, hour and row come from how it computes. |
| The sign of a zero in a group | The two are equal, and PostgreSQL's choice depends on its plan. |
| Text compares by code point | It is PostgreSQL's answer under the `C` collation. Other collations are a feature. |
| A list of lists is no array of two dimensions | Files hold ragged lists, which such an array cannot. A second type is a feature. |
| 20 decimals of `julian` | They tell every microsecond apart. |

**Test.** `test_n8_…` in `tests/bugs/test_open_limits.py`, expected to fail.
