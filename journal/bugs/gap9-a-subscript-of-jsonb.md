# gap9: SQLAlchemy could not read a nested key of `jsonb`

**Found by** an independent test of other testers' leads.

**How it showed.** `body['to']['city']` failed with a message about `array_element`, or said that an existing key did not exist.

**Cause.** A document is a struct in plans, and its subscript was planned as a struct's or an array's.

**Fix.** It is a path of one step, as with `#>`.

**Cost.** None.

**Test.** `test_gap9_…` in `tests/clients/test_python.py`.

**Second try,** by an independent test of this fix. It held, but a subscript of a union of a quoted constant and `jsonb` is 22000.
