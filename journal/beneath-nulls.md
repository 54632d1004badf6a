# What lies beneath a NULL

**The problem.** Arrow leaves the content of a NULL slot undefined, and its kernels keep whatever was there. So a masked value reached Flight SQL's clients
([sec1](bugs/sec1-flight-sends-masked-values.md)), and functions that forget a parent's NULLs answered with it ([sec2](bugs/sec2-a-field-of-a-null-struct.md)).
The bound on a function's result also read the lengths of masked texts.

| Option | Outcome |
|---|---|
| Blank what `CASE` and `nullif` return | Not whole. `pay + CASE WHEN is_open THEN 0 END` masks too, and outer joins and Parquet's reader put other rows' values there. |
| Blank a view's columns at its barrier | Leaves the wrong answers, which need no view. |
| Replace `get_field` and `map_extract` | Each new or upgraded function could bring it back. |
| Blank the operands of every function, and every page | **Chosen.** |

None of the others was built. `runtime::nulls::blanked` is one `take`, whose NULL positions are out of bounds: Arrow then writes zeros. That is not documented, so a test compares the encoded bytes.
An array without NULLs is not copied.

Two exceptions keep common queries as they were. Checked arithmetic and the dozen leakproof functions get flat operands as they are, since their errors come only from valid rows
and whoever reads their result blanks it. And `get_field` only has the parent's NULLs added to the fields, since a copy of a wide struct for each field would take the square of its width.

## That the tests can fail

`tests/test_non_interference.py` was run on builds with a rule taken out.

| Without | Outcome |
|---|---|
| The blanking of operands and pages | `test_sec1_…` fails: the buffers of 27 queries differ. One of the eight parts of the test of functions was run too, and passed. |
| The short list of trusted functions, and the deferral of 0A000 | The drawn views with NaN and infinities all passed, probably since runtime filters dropped the hidden row first. So `test_nor_those_on_which_an_item_fails_…` was added, which hides by `NOT EXISTS`. It fails, as do nine tests of sec4, sec5 and rev5. |
