# k63: `jsonb || $1` and the zone `24 hours` are refused (open)

**How it showed.** The fuzzer of parameters found both. They are refused with constants too, as 42804 and 22023. PostgreSQL joins
the two documents, and reads the text as a zone.

**Cause.** There is no `||` of `jsonb`, and the reader of zones does not know that form.

**Test.** `test_k63_…` in `tests/bugs/test_parameters.py`, expected to fail.

**Tried.** Nothing yet.
