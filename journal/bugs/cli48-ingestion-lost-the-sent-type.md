# cli48: an ingestion stored another value than the same parameter

**How it showed.** 12:00 UTC, typed `timestamp[us, America/New_York]`, was stored in a `timestamp` column as 07:00 in a session on UTC.
Of the same kind: a `real` 0.1 became the `float8` 0.1, and `true` became the text `t`.

**Cause.** Arrow's values travel to the workers as text, which was read in the column's type. So the sent type, and the conversion from it, were lost.

**Fix.** Each round of an ingestion names the sent types. A column is read in its sent type, and the insertion converts it. Printing instants in the session's
zone would have mended only the sample. Where the text gives the same value, as from one integer to another, the column's type is still read directly.

**Cost.** A converted column's error does not name the row. An integer for a `boolean` is refused, as in `INSERT … SELECT`, although a parameter in `VALUES` is cast.
The time that the conversion adds was not measured.

**Wrong guesses,** both shown by the fuzzer. A timestamp's text does not do for nanoseconds, which a text rounds and a cast cuts off.
And a duration that is finer than microseconds must not be refused: a parameter in `VALUES` is cut off too.

**Test.** `test_cli48_…` in `tests/loading/test_values.py`, and `tests/fuzz/loading.py`.
