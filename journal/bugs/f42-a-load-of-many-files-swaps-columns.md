# f42: a load of many CSV files swapped columns

**How it showed.** Of 200 files, one had its columns in another order. `COPY` should then go by name, and did with 20 files. With 200 it stored every row's values in the wrong columns.

**Found by** a tester of the clients and connectors.

**Cause.** The choice between position and name was made from 65 headers, while the workers saw them all.

**Fix.** A load reads every header first, and keeps those that differ.

**Test.** `test_f42_…` in `tests/bugs/test_files.py`.

**Cost.** The coordinator reads the start of each file, eight at a time, before a load with `HEADER` begins. This was not timed.

**Second try,** by a tester. 9 kinds of odd header in one of 200 files, by COPY and as an external table. Right or refused. It held.
