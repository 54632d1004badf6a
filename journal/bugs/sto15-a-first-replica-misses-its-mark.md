# sto15: a kill of the first worker as it joined left a new cluster refusing everything

**Found by** an independent test under load and faults.

**How it showed.** As [sto13](sto13-a-kill-at-the-first-commit.md), in about one try of ten.

**Cause.** The first set was committed whether or not its members had noted revision 0.

**Fix.** It is committed only once all its new members have. One that fails is no candidate for 10 s, like one that cannot write its replica.

**Cost.** None.

**Test.** `test_sto15_…` in `tests/bugs/test_histories.py`.
