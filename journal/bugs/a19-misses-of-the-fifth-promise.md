# a19, L1: TPC-DS 67 misses the fifth promise (open)

**How it showed.** [The benchmarks](../../benchmarks/README.md#regret) have 2.13 for it at scale 3, and up to 1.77 for two
triangles without statistics. 67 is slower with adaptation even when the statistics are true.

**Cause.** Not isolated.

**Tests.** `test_a19_…` in `tests/bugs/test_admitted.py`, expected to fail. It counts time, so it runs only with `-m long`,
and it has not been run on an idle machine. The triangles are in `benchmarks.hostile`.

**Tried.** Nothing.
