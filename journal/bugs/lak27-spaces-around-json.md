# lak27: an external CSV's `json` lost the spaces around it

**Found by.** An independent test of everyday use.

**How it showed.** The field ` [1] ` was `[1]` in an external table. `COPY` and PostgreSQL keep it as it is.

**Cause.** Every field that was not text was trimmed before its cast.

**Fix.** JSON is not trimmed. A blank field is still NULL. It costs nothing.

**Left as they are.** A `bpchar` is kept without its padding, as [a stored one](led7-bpchar-and-name.md) is. `COPY` loads Parquet's numbers into `json`
though `CAST` would not: they are valid JSON, and a refusal would only break loads.

**Test.** `test_lak27_…` in `tests/lake/test_csv.py`.

**Second try.** None yet.
