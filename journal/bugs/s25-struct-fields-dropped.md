# s25: an `INSERT` dropped the fields of a struct that its column lacks

**How it showed.** A misspelled field was stored as NULL.

**Cause.** The cast goes by name, and any nested type was let through.

**Fix.** A field that the column lacks, at any depth, is 42804.

**Test.** `test_s25_…` in `tests/bugs/test_storage.py`.

**Cost.** None.

**Second try.** Misnamed fields were refused inside an array, a map and a struct, and fields in another order went by name.
**Second try.** Structs that meet in a `UNION` or a `CASE` lost fields too, and types inside were not checked: q77.
