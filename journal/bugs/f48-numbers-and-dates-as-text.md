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

**Second try.** Of 42 more columns, these were still text: `#DIV/0!`, `+5.5`, `5.`, a typographic minus, `1,20,000`, `9/1/26`, `02-Jan-26`, `Jan 2, 2026`, `2026/9/1`, an hour of one digit, and `n/a` if it came before `1e-05`. They are now refused. These were refused needlessly, and are text again: `192.168.100.5`, `555.123.4567`, `1.100.0`, `12-34-5678` and `10 Main 1234`.
Still text are `9%`, `<0.1`, `(1,200.00)`, `1 200` with a plain space, `9:00`, and numbers of over 38 digits.

**The remainder.** Percentages, amounts with a currency or a common unit, `<0.1`, `(1,200.00)`, `9:00`, `09:00 PM` and digits of other scripts are now refused too.
`1 200` is refused only among values of other lengths, since telephone numbers look the same, and sort rightly. `09:00` stays text for that reason.
A number of over 38 digits is a plain `numeric`. A value with a unit that the patterns do not know is still text.

Of 70 more ways to save a sample, `100.75-` and `about 1200.5` still made their column text. They are refused too.

**Second try.** The remainder held for a few forms.
