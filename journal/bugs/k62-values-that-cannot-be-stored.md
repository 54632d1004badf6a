# k62: some values of PostgreSQL cannot be stored (open)

**How it showed.** A `numeric` that is NaN and an infinite date or timestamp are 0A000. A timestamp of the year 294276 is 22008.

**Cause.** Our types have no such values. A bound infinity can only be compared ([k59](k59-the-ends-of-time-as-parameters.md)).

**Test.** `test_k62_…` in `tests/bugs/test_parameters.py`, expected to fail.

**Tried.** Nothing yet.
