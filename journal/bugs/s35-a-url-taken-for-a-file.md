# s35: a URL of another kind was taken for a file

**How it showed.** `pivotwell backup --catalog postgresql+psycopg://ada:secret@db/all` said that the catalog was backed up. It had
made an empty one, in a folder named after the password, and backed that up. It was found in the second try at g9.

**Cause.** Whatever did not begin with `postgres://` or `postgresql://` was a path. A coordinator opens its catalog in the same way.

**Fix.** Any other location with `://` is refused as an invalid URL, in words that quote none of it.

**Test.** `test_s35_…` in `tests/bugs/test_catalog.py`.

**Cost.** A catalog that was made in this way must be named by its path.
