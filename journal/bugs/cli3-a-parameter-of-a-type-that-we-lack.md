# cli3: a bound `timetz` was compared without its zone

**Found by** an independent test of the clients.

**How it showed.** `time '12:00' < $1` was true for `13:00+09`.

**Cause.** A parameter of any unknown type was bound as a quoted constant, which takes the type of what it meets.

**Fix.** Such a value is refused with 0A000, as its cast is. A NULL, the types of text and the names of the catalog's objects are still bound.

**Cost.** A program that stored an `inet` or the like in a column of text must bind it as text.

**Tests.** `test_cli3_…` in `tests/bugs/test_kept_values.py`.
