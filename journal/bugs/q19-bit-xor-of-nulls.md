# q19: `bit_xor` of a frame of NULLs was 0

**Showed.** Once a frame had slid past its last value, the result was 0 and not NULL.

**Cause.** DataFusion's accumulator does not count its rows.

**Fix.** Ours does: see o3.

**Tests.** `test_q19_bit_xor_of_a_frame_of_nulls_is_null`.

**Second try.** Sliding frames of only NULLs agreed with PostgreSQL for three widths of `bit_xor`, with `FILTER`, and
for fifteen other calls.
