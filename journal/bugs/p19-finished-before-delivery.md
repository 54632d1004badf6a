# p19, L8: the history can say `finished` of an answer that never arrived (open)

**How it showed.** A query ends and its coordinator is killed before the client has read the last rows. The row says
`finished`.

**Cause.** The row is completed before the client is told of the end, so that the two agree for a client that looks at
once. A PostgreSQL client never says what it has received.

**Tests.** `test_p19_…`, expected to fail.

**Tried.** Nothing in code. Recording the end after sending it would make the opposite row false, `failed` for an answer
that arrived, and no order of the two steps survives a death between them. Where the coordinator lives to know that its
client got an error, the row now says so (p10).
