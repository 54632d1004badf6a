# k56: a parameter of no stated type was refused in a few places

**How it showed.** `array_cat($1, tags)`, `+$1`, and a NULL in `$1 || $2` or beside a `time` were errors. So were
`generate_series($1::timestamp, $2, $3)` and a percentile of `$1::float8[]`, once they were described. Two answers were wrong.
`date($1)` dropped an offset, where PostgreSQL reads an instant. And `jsonb || $1` was described with a text, and appended it.
This is what k45 left.

**Cause.** DataFusion's planner refuses an operand of no type there, be it a placeholder or NULL, before our typing sees it.

**Fix.** Where PostgreSQL prefers one type, the placeholder is cast to it before the query is typed. `array_cat` with a constant
is spelled `||`, and so takes a quoted one too. A NULL beside `||` is a text. `jsonb || $1` was refused, as it was with a constant, until k63.

**Tests.** `test_k56_…` in `tests/bugs/test_parameters.py`.

**Cost.** asyncpg must pass `date($1)` an instant, as in PostgreSQL.

**Tried before.** A rule for `array_cat` in `typing/parameters.rs`, which was not reached.

**Second try.** 259 cases for k56 to k60 were held against PostgreSQL, and none had a wrong answer.
