# k59: a range that was open at one end could not be bound

**How it showed.** asyncpg sends `date.min` and `datetime.max` as infinities, and JDBC `LocalDate.MAX`. `day BETWEEN $1 AND $2`
then failed, with 22008, 22P02 or 0A000.

**Cause.** No date or timestamp here is infinite.

**Fix.** So a comparison with one has the same outcome for every value, and is decided as it is bound
(`session/parameters/infinite.rs`). Any other use was 0A000. [k62](k62-values-that-cannot-be-stored.md) has since given
the types their infinities, and removed that special case.

**Tests.** `test_k59_…` in `tests/bugs/test_parameters.py`, and `tests/clients/Edges.java`.

**Cost.** None.

**Second try.** 259 cases for k56 to k60 were held against PostgreSQL, and none had a wrong answer.
