# n26: many `LATERAL … LIMIT 1` lookups in one query give 54001

**How it shows.** From about eight such lookups on, the plan is refused as too large.

**Found by** a review of analysts' queries.

**Cause.** A lookup under a correlation other than equality reads a copy of the outer rows for their distinct values. Those rows include the earlier lookups with their copies, so each doubled the plan.

**Fix.** The copy leaves out the joins that the lookup does not read (`subquery/domain.rs`). A left join drops no row, so it can always go. An earlier inner lookup goes only if there are
several, and nothing can fail for the rows that it would have dropped. Each part that stays and can vary is computed once.

**Cost.** After several inner lookups, a later one may be computed for rows that are then dropped.

**Open.** If each lookup reads the one before, each copy needs all earlier ones, and eight are still too many. The pruning keeps only the joins that are read, which was expected to mend that too, but each join's
condition reads the lookup before it. It needs plans that share a part without copying it. The same holds for inner lookups that can fail.

**Tests.** `test_n26_…` in `tests/bugs/test_harmless_input.py` and `test_lookups.py`. That of a chain is expected to fail. Nobody but its fixer has tried to break it yet.
