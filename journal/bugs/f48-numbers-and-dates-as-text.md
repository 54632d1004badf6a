# f48: numbers and dates as spreadsheets save them were inferred as text

**How it showed.** After f47, a sample file was saved in 67 other ways. With `n/a`, a row of units or `1,200.25` in a column, its
`max` was 9.5. With `01/12/2026`, the first day was the last.

**Options.** Reading them means guessing: `1.200` and `01/12/2026` each have two meanings. A notice is not seen by scripts.

**Fix.** `CREATE` fails with 22P02 if a column would be text although all its fields with a digit are numbers or dates, and its words
are all one word or no more than the values. The hint has the whole list of columns, to paste.

**Left.** Digits of other scripts and amounts with a currency are still text, since they cannot be told from codes. A row of nothing
but delimiters is a row of NULLs, as in PostgreSQL.

**Test.** `test_f48_…` in `tests/lake/test_csv.py`.

**Cost.** A column of sizes such as 38, 40 and `XL` must now be declared.
