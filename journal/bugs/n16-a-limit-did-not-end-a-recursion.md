# n16: an endless recursion under a `LIMIT` never ended, past a window or a large join

**Found by** a tester, in the second try at [a33](a33-a-subquery-beside-a-recursion.md).

**Showed.** `SELECT row_number() OVER () FROM r LIMIT 3` ran for ever if `r` was endless and read a table. So did a left join of `r` to a large table.

**Cause.** A window and a shuffled join begin when their input has ended. So the limit above them never had the rows at which it ends a recursion.

**Fix.** `typing/first_rounds.rs` gives the recursion a limit of its own, through the outer joins that keep its rows, and through windows that have no keys and look only back.

**Not chosen.** A limit of a few more rows for `lead` and for frames that look ahead. The rows of one round tie, so the outer limit could keep a row whose successor had been cut off.
[run8](run8-a-limit-past-an-inner-join.md) later found a way round that.

**Cost.** One more small stage in such a query.

**Tests.** `test_n16_…` in `tests/test_early_limits.py`, beside PostgreSQL, and one of the windows that must see later rounds.

**Second try,** by an independent test of the core. Of 77 queries beside PostgreSQL four were refused, and none was wrong. Among 7 endless ones it found [run15](run15-a-condition-on-a-window-of-a-recursion.md).
