# led19: an export without a header still lost a first row that had NULLs

**Found by.** An independent test of everyday use.

**How it showed.** Of three exported rows, a table had two, if the first was `Hull,` or `,` or empty, or `1,infinity` above dates.

**Cause.** The fix of led2 drew nothing from an empty field. It took a second one for a name, since that was already called `unnamed_2`, and `infinity` too.

**Fix.** An empty field speaks for a row if its column has values and a filled field stands before it, or if the whole line is empty.
So do `infinity`, `NULL` and `n/a` above numbers or dates. Leading empty fields say nothing, since pandas writes its index so.

**Cost.** A header of only texts that leaves a filled column unnamed needs `('header' 'true')`. A row of leading NULLs and words still looks like a header.

**Test.** `test_led19_…` in `tests/lake/test_csv.py`.

**Second try.** 300 exports of pairs of ten types, with and without NULLs, and 66 files of pandas. Of headers that had been read, only `a,,c` and `null,n/a` were refused, as was meant.
A first row of words and JSON or arrays was still lost, and now speaks for a row. One of words and intervals is not told from names such as `30 days`.

**Open.** `Hull,north` above `Dover,south` has the same bytes as a file with a header, so no reader can tell. To refuse it would refuse every table of texts that has a header. One test of it is expected to fail.
