# f46: a CSV file with semicolons became one text column

**Options.** Taking the delimiter that fits, as DuckDB does, guesses: `a;b` may be one value, and such files often have decimal
commas too. So the file is refused, and the error names the option.

**Fix.** Unless the statement names a delimiter, `CREATE` fails with 22P04 if `;`, a tab or `|` cuts the header and every surveyed
record into the same number of fields, and into at least as many as the comma does. A load keeps PostgreSQL's reading, and its error
about the number of fields now hints at the delimiter that fits.

**Test.** `test_f46_…` in `tests/lake/test_csv.py`.

**Cost.** Three more passes over a file's first line. A real single column whose header has a bare `;` needs `'delimiter' ','`.

**Second try.** A last line of totals, one ragged row or Excel's `sep=;` hid the delimiter, and the file was one column again. A header that is one column with a bare delimiter in it now suffices. Byte order marks, line breaks in quotes and a stated comma were right.
