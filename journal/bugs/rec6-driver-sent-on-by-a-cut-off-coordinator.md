# rec6: an ADBC query failed if its coordinator lacked most workers for 3 s

**How it showed.** One of two coordinators was cut off from two workers of three, for 6 s. A running query got 55006, and new ones 57P03.

**Found by** an independent check of clients' records under faults.

**Cause.** The coordinator sent every Flight client on. A driver cannot follow.

**Fix.** A query is tied to its coordinator unless its client is outside a transaction, and is the shell or reads by `DoExchange`. A coordinator that is cut off
neither refuses nor hands over a tied query. One that stops still hands over all.

**Cost.** If the cut lasts and leaves no worker, a driver's query fails after 45 s, as a PostgreSQL client's does, and not after 3 s.

**Tests.** `test_rec6_…` in `tests/bugs/test_staying_clients.py`.
