# n43: some harmless input is refused

**How it shows.** A CSV file with two unnamed columns or a title row gives 22P04. Also refused are a file named `_committed_20260101`,
`coalesce(price / 7 * 1.01, price)` as Arrow, and some prepared writes of other Java clients. Each is a clear error.

**Found by** a review of other systems' bug reports, and the fixes of f45, q62 and k74.

**Open.** No fix was built. Columns of CSV are matched by name, and two empty names are ambiguous. To number them in `names_in` would break the tables that have stored
such a header, so `places_in` would have to match them by their order. The other cases were not looked at.

**Tests.** `test_n43_…` in `tests/bugs/test_harmless_input.py`, expected to fail.
