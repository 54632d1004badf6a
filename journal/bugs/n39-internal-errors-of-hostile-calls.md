# n39: a few function calls ended in an internal error (does not show)

**How it showed.** In [a run](../test-runs.md) of the fuzzer of calls at `ff0ec84`. The calls were not recorded.

**Found by** that fuzzer.

**Tried.** `scripts/python -m tests.fuzz.calls --statements 15000 --seed 12`, on `a7c335f5`, called 479 functions and met no XX000. Nothing was changed for it.
Eighteen of the functions accepted none of its arguments.

**Test.** None of its own. The fuzzer prints a statement for each function that ends so.
