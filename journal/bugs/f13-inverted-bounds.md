# f13: bounds that contradict themselves ruled out rows

**How it showed.** fastparquet's bounds of a categorical were 30 and 20, and `v = 20` found nothing.

**Cause.** The workers' pruning did not check their order.

**Fix.** `footer::interpret` drops bounds whose least is above their most, and all of fastparquet's for a
column with a dictionary.

**Test.** `test_f13_…` in `tests/bugs/`.

**Cost.** Such columns skip nothing.

**Second try.** 864 filters on files of fastparquet itself gave the right rows. Forged footers found f35 and f36.
