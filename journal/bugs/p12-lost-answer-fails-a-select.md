# p12: a SELECT failed with 08007 when one connection to the database broke

**How it showed.** The answer to the commit that reserves query ids was lost, and the query that needed an id failed.

**Cause.** Nothing tried that write again.

**Fix.** All bookkeeping is safe to repeat, and `write_rows` and the keeper's writes now do so when a commit's answer is
lost. After four tries the error is 57P03, and never 08007.

**Tests.** `test_p12_…`.

**Cost.** A lost answer can skip a thousand ids.

**Second try.** One commit lost its answer under each of twelve kinds of statement, from `SELECT` to `CREATE USER`. All succeeded, and
no row was there twice.
