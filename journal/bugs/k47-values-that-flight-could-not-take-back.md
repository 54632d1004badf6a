# k47: some values that Flight SQL sends could not be bound again

**How it showed.** A `uuid`, bytes of a fixed length and an unsigned integer above 2^63 were refused as parameters. So
was Python's empty list.

**Cause.** The first two and a list of NULLs were not among the types that are read, and every integer was cast to
`bigint`.

**Fix.** They are read. Such an integer is bound as a `numeric`.

**Tests.** `test_k47_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** The extreme values of every type, alone and in arrays, were read over Flight SQL and bound again to find
their rows. That found [k61](k61-json-inside-another-value.md). A NULL that is typed as text is not compared with `jsonb`, as
in PostgreSQL.
