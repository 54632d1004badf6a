# Fixes that never reached a release

After `18898b89`, about 25 bugs were fixed on a branch that ended at `81b77f3b`. No full run of the tests passed on it in time, so it was not
merged, and it has since been lost. Only a short list of it is left. Each of these is therefore a bug again, unless the table says otherwise.

**The lesson:** finished work goes onto the main line at once. A failing test there can be mended, and a lost branch cannot.

| Ids | What is known |
|---|---|
| sto18 to sto22, ops74 to ops76 | Eight ways to lose rows. Only their ids are left. sto20 was near the next row. |
| No id | After a sum, `SELECT 1 FROM t LIMIT 1` or an unfetched cursor let the same transaction's `DROP` take a confirmed row that it never saw. It was still open there, and is [now fixed](uniting/sessions.md). |
| ops66, rec40, n7, sql29, sql40, run23, run27 | Fixed again. n7, run23 and ops66 each keep a case that is expected to fail. |
| led11, k77 | They count as fixed at `18898b89`, and their first reproductions failed there. Both are fixed again. |
| led20, rec37, rec41, rec42, run28, sql41, sql43, lak30 to lak33 | Only their ids are left. After the fixes of the lake, CSV codes such as `22.04.01` or `MAR-01` had to be declared, so they were probably being guessed to be dates. |
| sql38, sql42, sql44, sql45, sql47 | Fixed in part. The last three could answer wrongly in silence. sql47 was a rest of sql38, which is now fixed. |
| sql46 | A wrong answer that a fix of sql30 made. That fix was taken back, so it is not in this line. |
| run29 | `DISTINCT` beside `approx_distinct` sorted in quadratic time. [Fixed again](bugs/run29-distinct-beside-a-sketch.md). |

Leads that were never followed up: a write that cannot fit took 51 s to fail; one time that is out of range makes a CSV column of nanoseconds text;
and ten `EXISTS` queries skipped an error that PostgreSQL raises.

These ids stay taken. A new bug gets a later number.
