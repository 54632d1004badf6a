# k45: parameters of no stated type failed as the arguments of many functions

**How it showed.** A new fuzzer binds parameters in every function and operator, beside PostgreSQL. In 15,665 cases it
had 224 findings, nearly all errors: `avg(a) * $1`, the offset of `lag`, `ntile`, `percentile_cont`, `to_timestamp`,
`array_append`, and `abs($1)` or `lpad(a, $1)` when no `Describe` came first. `substring(a FROM $1)` was described with
a position, where PostgreSQL has a pattern.

**Cause.** The type that a function takes was used only to describe a parameter, and a value was still bound as a quoted
constant. And where the planner wants a constant, it failed on the placeholder, so that no parameter of the statement
got a type.

**Fix.** A number or a boolean that a function takes is now demanded. The places of constants are listed with their
types, and the other cases have rules of their own.

**Tests.** `test_k45_…` in `tests/bugs/test_parameters.py`, and `tests/fuzz/parameters.py`.

**Cost.** asyncpg must write `substring(a FROM $1::int)` for a position, as in PostgreSQL.

The new plain `numeric` (q31) then lost the type of the first parameter of `round($1, $2)`, which had been read off a cast.
`test_parameters_agree_with_postgres` found that, and `round` and `trunc` now ask for a `numeric` themselves.

**Second try.** Some 200 statements as applications write them were bound with no types, beside PostgreSQL. That found k58
and more of k56, and the fuzzer found k60.
