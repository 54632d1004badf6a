# c21: a task with many files restarted its worker for ever

**Showed.** A scan of 135,000 files with long paths restarted a worker of 192 MiB 23 times in 25 s.

**Cause.** A slice could name any number of files, and a worker decodes its orders outside any sandbox.

**Fix.** A slice is divided wherever its list of files would pass 1 MiB. A table of few rows is one task, or
one sample, only if its list is that short.

**Test.** `test_c21_…` in `tests/bugs/test_stability.py`.

**Cost.** More tasks for scans of very many tiny files.

**Second try.** 60,000 CSV files, and as many Parquet files under 17 folders of the form `key=value`, were counted and joined on 192 MiB with no restart.
