# q90: a huge `RANGE` offset, or a fraction that varies, failed on a plain `numeric`

**How it showed.** `RANGE … 9223372036854775807 FOLLOWING` over a computed `numeric` key could be 22P02, as with seed 15678 of the fuzzer of
statements. `percentile_cont(p) WITHIN GROUP (ORDER BY n / 3) … GROUP BY p` was 42883.

**Cause.** Such a key and its offsets were cast to 18 digits and 20 decimals, which also made peers of keys that differed only
beyond those. `interpolate` takes only lists of Arrow's numbers.

**Fix.** Where a key or an offset does not fit 128 bits, the key is a text that sorts as the number does, and the edges are found with
big integers. A function that takes lists of doubles gets plain `numeric`s as such.

**Test.** `test_q90_…` in `tests/bugs/test_statements.py` and `tests/test_plain_numerics.py`.

**Cost.** Such a frame reads its keys from text. A row's place in any frame of ours takes 32 bytes for 16, one batch at a time.

**Second try.** Offsets of 1e-30, 1e30, 0 and the greatest `bigint` held over keys from 1e-30 to 1e30, in both directions.
