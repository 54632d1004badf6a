# k64: the parameter of `json_typeof` was described as `text`

**How it showed.** PostgreSQL describes it as `json`. The answer for a bound text was right.

**Found by** the fuzzer of parameters.

**Cause.** A constant or a parameter is cast to `json` where a function of JSON is respelled. `json_typeof` is the only one that needs
no other spelling, so it was passed over.

**Fix.** It goes the same way as the others, in `syntax/macros.rs`.

**Test.** `test_k64_…` in `tests/bugs/test_parameters.py`.

**Second try.** Constants, columns and parameters of five declared types held, for `jsonb_typeof` too.
