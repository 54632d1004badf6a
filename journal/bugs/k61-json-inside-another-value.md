# k61: JSON inside an array or a struct reached the client in its inner form

**How it showed.** Over Flight SQL `ARRAY[document]` was a list of structs with the field `__jsonb`, which could not be bound
again. The text of a struct had `{a: {__json: …}}`. It was found in the second try at k47.

**Cause.** JSON is kept as a struct of one text, and only a whole column was unwrapped.

**Fix.** It is unwrapped at any depth, as a plain `numeric` is.

**Test.** `test_k61_…` in `tests/bugs/test_drivers.py`.

**Cost.** Protocol: such a column has another type in Flight SQL.
