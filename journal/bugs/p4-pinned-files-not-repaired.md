# p4: a running query lost files that had been merged or dropped

**How it showed.** Workers were emptied in turn under a query whose files had been merged, or whose table had been
dropped. It failed with 58030.

**Cause.** A file that had left its table was kept, but neither repaired nor counted.

**Fix.** The keeper tends every file in a manifest. Those that are short count under their table's name, or in a row
`(kept files)` of `system.tables` if no table has it.

**Tests.** `test_p4_…`.

**Cost.** `stored_tables` has the table's name. A dropped table may be repaired in the second or two before it is
purged.

**Second try.** A `CREATE TABLE AS`, an export, a view, a cursor and a repeatable read each kept a replaced or dropped table while all four workers
were emptied or retired in turn. So did a query whose table another coordinator replaced.
