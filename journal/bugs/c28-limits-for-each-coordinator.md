# c28, L17: each coordinator counted a user's limits by itself

**How it showed.** With `max_connections = 2`, a user who had two sessions at one coordinator opened a third at another,
whose `pg_stat_activity` already listed the first two.

**Cause.** The counts were in each coordinator's memory. Only admission was divided among them.

**Fix.** Each coordinator's news says what each user holds there, and the others add that to their own count. For `max_running`
they count the user's queries in the roll that run elsewhere, or have been queued there for longer.

It had been left open because a dead coordinator is believed until its lease ends, which would refuse a user just when they move.
So a login that only the news stands against waits for fresher news, or for the end of that lease. And an answer that moves to
another coordinator is not counted against itself.

**Tests.** `test_c28_…` in `tests/bugs/test_admitted.py`.

**Cost.** The news has one more field. A login that is refused for sessions elsewhere waits up to about a second for it. News is up
to 0.4 s old, so requests at two coordinators within that time can together pass a limit, and a cursor that was just closed
at one still counts at another.

**Second try.** A user at their limit changed coordinator 40 times and was never refused, and a third session was refused at both. Beside a
paused coordinator that held their other session and their one running query, a login took 3.5 s and a query ran.

**The same for `max_spool`:** [c50](c50-max-spool-for-each-coordinator.md).
