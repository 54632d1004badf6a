# run29: DISTINCT beside approx_distinct sorted in quadratic time

**How it showed.** `test_c27_a_group_need_not_fit_for_a_percentile_or_distinct[whole-distincts]` met its limit of 90 s on a busy machine, and on its
*larger* worker, of 4 GiB. It counts distinct values of 1.5 million rows, with `approx_distinct` beside them.

**Cause.** The sketch is one wide row, which makes every batch of the sort short. DataFusion's merge looks at every input batch for each batch that it gives.
[The first fix](../tiny-batches-in-a-sort.md) left that sort below 256 rows a batch. A larger worker allows larger batches, so it was just above the threshold,
and it also holds more of them before it spills.

**Fix.** The cost goes by the number of batches, so the choice does too: with more batches than each has rows, `aggregate/sorted.rs` uses the sort that counts bytes.
Keeping the wide rows out of the sort altogether would take a second sort and a merge of the two. It was not built, since only 30% is left to gain.

| Processor seconds of one worker of 4 GiB, on a busy machine, one run each | `18898b89` | Now |
|---|--:|--:|
| With `approx_distinct` | 42.6 | 11.3 |
| Without | 10.5 | 8.7 |

**Test.** c27's, unchanged. No test asserts on the time.
