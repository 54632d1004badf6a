# q75: two kinds of constant in a definition lost their author's zone

**How it showed.** In a second try at q35: `timestamptz[] DEFAULT '{2025-01-01}'`, and a view with `'2025-03-10 01:00' IN
(SELECT …)`, were read in the zone of whoever used them.

**Cause.** The first became items only when it was run. The second got its type after the marks had been taken off.

**Fix.** Typing splits the first into marked items, and casts the second at once.

**Test.** `test_q75_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Eighteen other places of a constant in a view held. One in a row before `IN (SELECT …)` did not, and is mended too.
