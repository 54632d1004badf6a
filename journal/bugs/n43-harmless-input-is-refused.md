# n43: some harmless input is refused (partly open)

**How it showed.** A CSV file with two unnamed columns or a title row gave 22P04. Also refused were a file named `_committed_20260101`,
`coalesce(price / 7 * 1.01, price)` as Arrow, and some prepared writes of other Java clients. Each is a clear error.

**Found by** a review of other systems' bug reports, and the fixes of f45, q62 and k74.

**Cause.** Columns of CSV are matched by name, and two empty names were ambiguous. Every `_committed_<digits>` was taken for Databricks'.

**Fixed.** The second empty name is `unnamed_2`, and so on, both in a header and among the names that a table has stored. A mark that is no commit is passed over
if its id is as short as a date or a time, and no listed file is Databricks'.

**Titles where columns are declared.** Only one line of such a file was looked at. A title gave an error about something else, and a load into texts stored the header as a row.
Now it is refused as a title if one of the first eight records has all declared names, and the first has none. A line of spaces is passed over, as an empty one is.

Two samples were saved in 75 and 50 other ways. These stay as PostgreSQL reads them: a line of only delimiters is a row of NULLs, which our exports write too,
a space after a delimiter belongs to a text, `""` is an empty text, and `COPY` goes by position whatever the header says.

**Open.** A title row is still refused, now as a title. To skip it would be a guess: `Report` above `id,kg` may as well be the header of one column above a bad row,
and a wrong guess loses rows in silence. An option for it would change the stored format of tables.
The `coalesce` can hold a stored value, which [must not be rounded](q62-a-numeric-leaves-with-20-decimals.md), and the values do not show which they are.

**Java's prepared writes are fixed.** They were refused as [a driver's that loses rows](k74-a-batch-without-parameters-runs-once.md). That driver returns the cookie of its `CreatePreparedStatement` before it can run anything,
and the others do not, so only a client that returns it is refused now. The test is in `tests/bugs/test_arrow_java.py`.

**Tests.** `test_n43_…` in `tests/lake/` and `tests/bugs/test_harmless_input.py`. The one that reads past a title is expected to fail.

**Second try.** It held. The header `id,,` above full rows is refused as a title.

**The `coalesce`, looked at again.** It is refused only if `price` is a plain `numeric`. The plan could round the computed branch alone. But it would then round before a `DISTINCT` or a sort, and a tiny
quotient, which is refused today, would become 0 in silence. So it was not built. `round(…, 20)` mends a query, as the error says. `test_n43_…` in `tests/test_rounded_numerics.py` is expected to fail.

**The titles' second try.** A sample was saved in 67 ways, and read by a table and by `COPY`. Each title was named as one, lines of spaces were passed over, and nothing new was refused.
