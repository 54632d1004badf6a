# c44: `lag` beside an array of texts kept every row's texts

**How it showed.** 53200 on 192 MiB, for a `lag` over 600,000 rows that also have a `text[]` or a row with a text of 256 bytes.

**Found by** its fixer, while mending [c43](c43-wide-results-of-a-window.md).

**Cause.** DataFusion's streaming window appends each batch to the rows that it has kept, and a string view keeps all its buffers.
Columns of text were given offsets for that reason, but not the texts inside other values.

**Fix.** They are too, at any depth.

**Test.** `test_c44_…` in `tests/bugs/test_budgets.py`.

**Cost.** A window copies such texts once.

**Second try.** Fifteen window calls over 20 kinds of value, most of them nested, as arguments and as keys, gave no regression. These were
small tables, so they tried the answers and not the memory.
