# p24: a `SET` before a write, in one text, made the write fail with 40001

**Showed.** `SET …; CREATE OR REPLACE TABLE …` and `SET …; INSERT …` failed when another client replaced the table. It came with transactions (k2).

**Cause.** Only the first statement of a transaction could run again after a conflict, and an `INSERT` into a replaced table never did.

**Fix.** The last statement of an implicit transaction runs again if nothing before it has made a change. The settings stay.

**Tests.** `test_p24_…`, and `test_a_write_after_settings_is_not_failed_by_another`. **Cost.** None.

**Second try.** A write that came after `CREATE TABLE` or before a `SELECT` in one text, or stood in a block, started over when it lost its file.
