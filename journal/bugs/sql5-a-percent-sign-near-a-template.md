# sql5: a `%` anywhere in the expression of a template made it one of `strftime`

**Found by** an independent test of an analyst's SQL.

**How it showed.** `to_char(eta, CASE WHEN stop LIKE '%p1' THEN 'Mon' ELSE 'Dy' END)` gave `Mon` for `Jan`.

**Cause.** The printed SQL of the whole argument was searched for a field.

**Fix.** Only the constants that the text is chosen from or joined of are searched. Deciding row by row was not built: a column's value would then change its meaning, and PostgreSQL reads every one as a template.

**Cost.** A format for `strftime` that a subquery or another function yields is now a template, as one from a column always was.

**Tests.** `test_sql5_…` in `tests/bugs/test_rewrites.py`.
