# c12: a CSV file of 15 MB filled the coordinator

**How it showed.** One line of 15 million commas took over 3 GiB.

**Cause.** A name and a guess of the type were made for each field.

**Fix.** A first line of over 32,767 fields is refused with `54000`, and no more names than that are made.

**Test.** `test_c12_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** The commas on a later line, a field and an open quote of 200 MB, 50 million empty lines and 32,001
columns, each loaded and as a new table. The coordinator peaked at 572 MiB.
