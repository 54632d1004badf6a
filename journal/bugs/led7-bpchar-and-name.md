# led7: an external column that was declared `bpchar` or `name` was plain text

**Found by.** An independent test of earlier testers' leads.

**How it showed.** `v = 'ab'` missed `'ab  '`, and a `name` kept 70 bytes.

**Cause.** A declared type of text was kept only if it was `varchar` or had a length, and never in an array.

**Fix.** Both are kept, and `Rules` cuts their values in files, folders and arrays. `"char"` is refused with 0A000.

**Cost.** A table that was made before keeps plain text until it is made again.

**Test.** `test_led7_…` in `tests/lake/test_writers.py`.

**Second try.** It held.
