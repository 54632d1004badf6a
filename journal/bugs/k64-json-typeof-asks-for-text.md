# k64: the parameter of `json_typeof` is described as `text` (open)

**How it showed.** The fuzzer of parameters found that PostgreSQL describes it as `json`. The answer for a bound text is right,
and `jsonb_typeof` is described rightly.

**Cause.** Not looked for.

**Test.** `test_k64_…` in `tests/bugs/test_parameters.py`, expected to fail.

**Tried.** Nothing yet.
