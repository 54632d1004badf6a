# q86: a sum or a product of over 38 digits is an error (open)

**Shows.** `big::numeric * big * big` of epoch nanoseconds is 22003, and so is `round(x)` of a plain `numeric` of 1e40. No wrong value is given.

**Cause.** Such results stay in 128 bits if they have at most 12 decimals, though their types allow more digits.

**Not tried.** As plain `numeric`s they would be right. But the types cannot tell them from `price * (1 - discount) * (1 + tax)`, so each
row of such a sum would take big integers, and Flight SQL would give it 18 digits before the point (q62).

**Test.** `test_q86_…` in `tests/test_plain_numerics.py`, expected to fail.
