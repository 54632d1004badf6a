# p27, L7: a coordinator's pause of 10 s fails its PostgreSQL clients' queries

**How it showed.** One of two coordinators is paused under an open cursor. After 10 s the other marks the query `failed`.
When the first wakes, the next `FETCH` gets 55006.

**Cause.** Nothing tells a paused coordinator from a dead one, and the other must end a dead one's queries. Only a query of
a Flight SQL client has a journal from which it could go on.

**Tests.** `test_p27_…` in `tests/bugs/test_admitted.py`, through a gateway.

**Tried.** Nothing. The fence must stay: `test_a_coordinator_that_sleeps_for_30_s_wakes_to_no_effect` asks for this very error.
The other coordinator has by then told everyone that the query failed, and has let its files go. To wake and go on would make both false,
and to wait longer before that would only move the limit, and keep a dead coordinator's queries on the workers for as long.
No row is wrong, and no confirmed write is lost.

**Fix.** Behind [a gateway](../gateway.md) the query has a journal, and moves after 3 s. A direct connection keeps this limit.
