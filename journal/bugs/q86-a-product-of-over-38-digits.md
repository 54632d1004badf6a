# q86: a sum or a product of over 38 digits is an error (open)

**Shows.** `big::numeric * big * big` of epoch nanoseconds is 22003, and so is `round(x)` of a plain `numeric` of 1e40. So is a sum of a
`numeric(38, 30)` from 10⁸ up, a sum of over 76 digits of a wider column, and 35! by a recursive query. No wrong value is given.

**Cause.** Such results stay in 128 bits, though their types allow more digits.

**Ways that were weighed, and not built.**

- As plain `numeric`s they would be right. But the types cannot tell them from `price * (1 - discount) * (1 + tax)`, so each row of such a sum
  would take big integers. And Flight SQL and Parquet would give them 18 digits before the point (q62), so values from 10¹⁸ to 10³⁸, which are answered
  today and are far commoner, would become errors there.
- 256 bits would move the limit to 76 digits, and need their own kernels, aggregates and output, since DuckDB and Polars cannot read them.
- To run the query again with long numbers after an overflow works only until its first row has been sent, so timing would decide between an answer and an error.

A query can ask for the digits: `big::numeric(100) * big * big` and `sum(x::numeric(100, 30))` are plain `numeric`s.

**Test.** `test_q86_…` in `tests/test_plain_numerics.py`, expected to fail.

**Looked at again, and not built.** Only what the query itself casts to a plain `numeric` could be computed in long numbers. But whoever writes
`big::numeric * big` has values past 10¹⁸, which Flight SQL and Parquet would then refuse, unless each result column also carried the decimal type that it has today.
That would leave the sums and `round` as they are. Since [k62](k62-values-that-cannot-be-stored.md), `round` of a NaN fails for the same reason as `round(1e40)`.
