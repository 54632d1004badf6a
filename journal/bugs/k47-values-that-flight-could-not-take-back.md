# k47: some values that Flight SQL sends could not be bound again

**How it showed.** A `uuid`, bytes of a fixed length and an unsigned integer above 2^63 were refused as parameters. So
was Python's empty list.

**Cause.** The first two and a list of NULLs were not among the types that are read, and every integer was cast to
`bigint`.

**Fix.** They are read. Such an integer is bound as a `numeric`.

**Tests.** `test_k47_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.
