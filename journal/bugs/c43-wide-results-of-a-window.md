# c43: a window whose results were large failed with 53200

**How it showed.** On 192 MiB, a running `max(s)` or a `first_value(s)` over partitions of 3,000 rows, one of which has 40 kB.
`array_agg(id) OVER ()` of 20,000 rows asked for 3 GiB. Each row and each frame would fit fifty times.

**Found by** a tester of the joins, plans and budgets.

**Cause.** A partition that fitted had all its results made at once, and they can repeat one large value in every row. Over one on
disk, `array_agg` and `string_agg` were refused.

**Fix.** The most that the results can weigh is reserved first. If that is refused, they are made as for a partition on disk, and
there each piece now ends when it fills a batch. The refusal is gone. Texts inside a list no longer keep the buffers of other rows alive.

**Tests.** `test_c43_…` in `tests/bugs/test_budgets.py`, against PostgreSQL.

**Cost.** The arguments of a call that yields texts or lists are measured first.

**Second try.** Twelve windows with large results on 192 MiB, among them shrinking, sliding and filtered frames, each beside three other
calls, agreed with PostgreSQL.
