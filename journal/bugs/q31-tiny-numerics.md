# q31: tiny `numeric`s lost their digits

**Showed.** 2e-12 / 1e9 was 0, and so was a variance of such values. 1e-25 was stored as 0. A first fix refused what would
keep fewer than 8 digits, and still rounded products and powers at 20 decimals.

**Cause.** A `numeric` of no stated scale was a 128-bit decimal with 20 decimals, for all of its column.

**Fix.** It is a type of its own, in which each value has its digits and its scale. [The journal](../numbers.md) says why it is
not a wider decimal.

The plain `numeric` columns of earlier versions are read as such, and their files stay as they are. That was tried with folders of
`2a11e0a` and `8357d6a`: rows, keys, views and new inserts were right. A column that `2a11e0a` declared `numeric(38, 20)` cannot be told from them, and no longer rounds.

**Test.** `test_q31_…` in `tests/bugs/test_sql.py`. `tests/test_plain_numerics.py` compares the very text with PostgreSQL's, through
every operator, and for random operands of up to 50 digits.

**Cost.** Each quotient, root or power, each value of a plain `numeric` column and each comparison with one now takes big integers
and text. No scan skips by such a column, and a condition on it is estimated without its bounds. New files store it as a struct of one text,
which earlier versions cannot compute with. There is a new setting, `pivotwell.arrow_numeric`.

**Left.** Where a value must have one of Arrow's decimals, it is still rounded at 20 decimals. That is q62.

**Second try.** Tiny quotients, products and variances had PostgreSQL's digits. But `2e-12 / 1e9` as constants was refused (q103), and `nullif` compared zeros (q97). Joins, groups, sorts, windows and set operations on 600,000 plain `numeric`s of mixed scales agreed with PostgreSQL on workers of 192 MiB, the joins also under forced pivots. Folders of `2a11e0a` and `04ec5247` kept their rows, keys and views.
