# c27, L14: the values of one group had to fit in a worker

**How it showed.** The median of 30 million doubles failed with 53200 on a worker of 192 MiB. So did `count(DISTINCT …)` beside `avg`
or under `ROLLUP`, as soon as one task's values of a group passed the largest row, 4.8 MiB there.

**Cause.** Such a call keeps a group's values as its state. A state travels as one row, and an aggregate spills only group by group.

**Fix.** A partial aggregate with such a call is run over portions of its input, so each row of states stays small
(`compile/aggregate/portions.rs`). A final one that has run out of memory takes its states apart, sorts the values on disk, and reads
them in order (`sorted.rs`). That serves `median`, `percentile_cont`, and `DISTINCT` in `count` and the exact aggregates of one argument.

**Tests.** `test_c27_…` in `tests/bugs/test_admitted.py` and `test_budgets.py`.

**Cost.** None until a portion is full, at half the largest row. The sort runs on one worker, which it has to itself.

**Left.** `array_agg` and `string_agg` yield the group as one value, which must fit. `percentile_disc` and `mode` are computed from
such a list, and a window's `median` or `DISTINCT` holds its frame. [The documents](../../docs/memory.md#when-memory-is-short) say so.

**Second try.** Nine million rows, most in one group, on 192 MiB against DuckDB: integers, doubles with NaN and -0.0, decimals, plain
numerics, texts and times, with `FILTER`, `DESC`, NULLs and `ROLLUP`. No answer differed. A `DISTINCT` median, and a `DISTINCT`
count of rows of two fields, gave 53200 beside other calls, as the documents say. One `ROLLUP` met a timeout of 100 s on an overloaded machine.

**Second try.** With the sorted merge forced, 333 statements over 20 types were held against the usual one. `approx_distinct` beside a
median ended in XX000, since its grouped states were given to the other kind of accumulator. That is mended, and all else agreed.
