# f4: `COPY … TO` a CSV file wrote Arrow's display text

**How it showed.** Arrays lost their items, an offset lost its seconds, far years did not load, and `\.` ended
the data for PostgreSQL. Also found as s19.

**Cause.** `encode_rows` used `ArrayFormatter`.

**Fix.** Values get the text of SQL's own printing, on the coordinator and on workers, with all digits of
nanoseconds. `\.` and a leading byte order mark are quoted. Structs, maps, arrays of arrays and NUL are
refused, since nothing loads them.

**Test.** `test_f4_…` in `tests/bugs/`.

**Cost.** Format: booleans are `t` and `f`, timestamps have a space and PostgreSQL's offset, and whole floats
have no `.0`. Exports of the refused types must cast them to text.

**Second try.** Awkward values of 28 types went out and back, with five sets of CSV options, as a file and as
a folder, between different zones. All came back the same.

**Third try.** `tests/fuzz/exports.py` found f38.
