# lak28: an emptied CSV file called `ORDERS` counted 0

**Found by** an independent test of the second fix of [lak24](lak24-the-only-file-emptied.md), which made it. It was never released.

**Cause.** That fix took any lone word in capitals for a mark, so as not to refuse `NO_DATA`.

**Fix.** The rule of capitals is gone, and `nodata` is among the words of marks. **Cost.** None. An emptied `north` beside `000000_0` is still taken for a mark, which is part of lak24's open rest.

**Test.** The case `SCANS` of `test_lak24_an_emptied_file_needs_no_twin` in `tests/lake/test_csv.py`.
