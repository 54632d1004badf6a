# q39: `now()` moved within a transaction, and `clock_timestamp()` stood still

**Showed.** Two statements of one transaction saw two times. This is also k24.

**Cause.** Each plan pinned its own time, and the other functions were names for `now()`.

**Fix.** The transaction keeps the time at which it began, and plans are given that. `statement_timestamp()` is pinned for each
statement. `clock_timestamp()` is volatile, and reads the clock for each batch of rows.

**Tests.** `test_k24_…`, `test_q39_…`, and `test_a_pipeline_commits_at_its_sync_and_at_one_time`. **Cost.** None.

**Tried.** At first `COPY … FROM` still had its own time for a `DEFAULT now()`, and a lone statement's two times differed.
`test_a_load_has_its_transactions_time_and_a_statement_its_own` shows both.

**Second try.** Defaults, views, `'now'`, `localtimestamp`, and `COPY` in both directions were held against `now()`. A
default that `COPY … FROM` filled in had the statement's time. It has the transaction's now.
