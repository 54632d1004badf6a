# sql1: the joins after a `NATURAL JOIN` were done before it

**Found by** an independent test of an analyst's SQL.

**How it showed.** `customers NATURAL JOIN shipments JOIN scans USING (shipment) JOIN depots USING (depot)` had no rows for three.

**Cause.** The parser's option for `a JOIN b JOIN c ON … ON …` nests whatever follows a table without a condition, though a natural join never gets one. It does not nest a `CROSS JOIN`, so `a LEFT JOIN b CROSS JOIN c ON …` was refused.

**Fix.** That option is off. `parse/joins.rs` gives each condition to the nearest join that needs one, and writes the brackets into the tokens. The tree could not be mended afterwards, since it does not tell written brackets from implied ones.

**Cost.** One more pass over the tokens. A `JOIN` with no condition, which PostgreSQL refuses, is now done in its written place too. [Stored views are upgraded.](../rereading-stored-views.md)

**Tests.** `test_sql1_…` in `tests/bugs/test_rewrites.py`, and `tests/fuzz/groupings.py`.
