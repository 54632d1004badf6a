# cli10: beside an array of decimals, one of floats was rounded

**Found by** an independent test of the clients.

**How it showed.** `coalesce(rates, ARRAY[0.0])` made 0 of 1e-20. Instants lost their zone beside dates.

**Cause.** DataFusion chose the common type of such lists.

**Fix.** Lists and rows that hold floats or times meet part by part, as their items would.

**Cost.** None.

**Tests.** `test_cli10_…` in `tests/bugs/test_meeting_types.py`.
