# q98: functions that PostgreSQL lacks refused or rounded plain `numeric`s

**How it showed.** Every function of `pg_proc` was called with some 80 shapes of arguments, on a plain `numeric` and on a `numeric(30, 10)` of
the same values. Only the first failed in `array_sum` and the other arithmetic of lists, `array_join`, `list_position`, `nvl2`,
`cast_to_type`, `to_date` and `to_timestamp_millis`. Maps that held 1.5 and 1.50 were two values. `array_sort`, `array_max`, `array_distinct`
and their like, and `TRY_CAST`, kept 18 digits and 20 decimals. No `numeric` could be a subscript.

**Cause.** DataFusion takes the struct of a plain `numeric` for no number.

**Fix.** Lists are sorted by our own function, and compared by the texts of their items without trailing zeros. Maps are compared without them
too. The other functions get the type that they take.

**Test.** `test_q98_…` in `tests/test_plain_numerics.py`.

**Cost.** None.
