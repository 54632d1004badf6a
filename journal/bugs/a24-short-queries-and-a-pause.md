# a24, L2: with a worker paused, a short query can miss the fifth promise (open)

**How it showed.** In [the whole run of `benchmarks.misestimates`](../../benchmarks/README.md), 15 of 180 queries were above 1.5 with a
worker paused, and three of them again on another seed: TPC-DS 18 (3.07), 30 (1.53) and 40 (1.76). All take 0.1 to 0.35 s. With no fault, or
with a kill, none was.

**Cause.** For most it is chance. A pause costs either nothing or about 0.75 s, with true statistics too, and the median of five runs
falls on one side or the other. Why TPC-DS 40 is 75 ms slower under one lie was not traced, and no plans were compared.

**Test.** `test_a24_…` in `tests/bugs/test_admitted.py`, with `-m long`. It is expected to fail, though chance can let it pass.

**Tried.** Nothing yet.
