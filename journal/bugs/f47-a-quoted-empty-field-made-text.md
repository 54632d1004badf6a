# f47: a quoted empty field made a column of numbers text

**How it showed.** In a file that quotes every field, `"9.5"`, `""` and `"10.5"` were inferred as text, so `max` was 9.5.

**Fix.** Only a text can be empty. So inference passes over fields that are blank or the NULL text, and an external table reads them
as NULL in columns of other types. Text columns still tell `""` from NULL. `COPY` keeps PostgreSQL's error, and now has its `FORCE_NULL`,
which travels as a rule of the column, so that the stored format of a table did not change.

**Test.** `test_f47_…` in `tests/lake/test_csv.py`.

**Cost.** None measured. Tables that were made earlier keep their text columns.

**Second try.** Declared `varchar`, `char`, `bytea`, JSON, arrays, `uuid` and `numeric`, `NOT NULL`, the option `null`, and `FORCE_NULL` with another NULL text were right. `FORCE_NULL *` is a syntax error, as in PostgreSQL 16.
