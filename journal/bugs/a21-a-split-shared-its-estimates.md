# a21: one branch of a split took the other's filtered rows for its own

**How it showed.** On a loaded machine `test_answer[chaos-tpcds-64]` met its timeout of 120 s. It usually takes 3 s. Run again
and again, it did so in 1 run of 120, and in 1 of 36 on `2a11e0a`. The plan had a join of `date_dim` with itself, with no key.

**Cause.** A reorder can split a join graph in two, and both branches then scan some tables. They share the estimates of those
scans. One branch got no runtime filters for that reason, but the other did. So the first believed that `customer_demographics`
had 13 rows and not 1,920,800, and chose joins that suit 13 rows.

**Fix.** A scan that a split has copied takes a filter only from above the split, which reaches both copies.

**Tests.** `a_scan_that_a_split_has_copied_…` in `crates/planner/src/adapt/tests.rs`. The query's log showed such a false belief
in 6 runs of 120 before, and in none of 120 after, of which the slowest took under 10 s.

**Cost.** The later branch reads a copied table whole, as the other did already.

**Second try.** Any union let a filter through, so a `UNION ALL` of tables inside one branch had the bug still. Now only a union
does whose branches share a copied scan. `a_union_within_one_branch_…` fails without that.
