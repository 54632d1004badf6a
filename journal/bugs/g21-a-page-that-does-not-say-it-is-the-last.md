# g21: a listing page with neither `IsTruncated` nor a token counts as the last (open)

**How it showed.** With both taken out of pages of two keys, a table of five files has two, with no error.

**Cause.** Such a page is also what a plain store sends for a whole listing.

**Fix.** None. This is what g2 left. Requiring `IsTruncated` was tried there, and dropped because it bars such stores.

**Test.** `test_g21_…` in `tests/bugs/test_gaps.py`, expected to fail.
