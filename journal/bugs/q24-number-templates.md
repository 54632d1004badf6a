# q24: `to_char` misread two templates

**How it showed.** `9SG999` printed a comma, and `FM999.` a point.

**Cause.** `SG` was read as `S` and `G`, and a point was always printed.

**Fix.** `SG` is a sign that stays in its place. A point with no place for a digit after it is left out.

**Test.** `test_q24_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Fourteen templates around `SG` and a last point. They agree, but that PostgreSQL drops a sign that
follows such a point under `FM`, and we print it.
