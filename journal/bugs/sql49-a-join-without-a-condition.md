# sql49: an unknown word made a cross join

**How it showed.** `a POSITIONAL JOIN b` gave every pair of rows.

**Cause.** The word is an alias to the parser, which also takes a `JOIN` without `ON`.

**Fix.** Such a join is 42601, as in PostgreSQL. A list of words would miss the next system's. Only a client's text is checked
(`accepted/misread.rs`), so that a stored view still opens.

**Test.** The last cases of `tests/sql/joins.sql`, `UPDATE` and `DELETE` in `tests/test_changes.py`, and `only_a_stored_text_keeps_its_meaning`.

**Cost.** Whoever meant a cross join must say so.
