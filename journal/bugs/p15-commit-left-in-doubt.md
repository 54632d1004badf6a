# p15: a write ended in 08007 though the database was up

**How it showed.** In 90 s during which answers to commits were lost, 86 writes ended in 08007. The documents allowed
it, but the client had to find out for itself, and perhaps retry.

**Cause.** Nothing asked the database what had become of the commit.

**Fix.** Still in its turn, the coordinator takes the catalog's lock again and looks for the commit's stamp. If it is
there the write is confirmed, and if not it is made again. 08007 is left for a database that stays away.

**Tests.** `test_p15_…`.

**Cost.** None without a fault. With the database down, a write in doubt gets its error some seconds later.

**Second try.** One commit lost its answer under each of twelve kinds of statement, from `SELECT` to `CREATE USER`. All succeeded, and
no row was there twice.
