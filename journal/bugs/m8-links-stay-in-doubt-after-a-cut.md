# m8: 240 workers on a few cores stay busy with their links (open)

**How it showed.** In the promise check, `crowd` with seed 5120 on 240 workers, held to eight cores that other work used too.
Groups of up to 24 workers were cut off, the last until 99 s. Links went on changing, 17,000 times after 180 s, until the run
ended at 400 s. The nodes had opened 1.8 million connections by the end. Only 72 statements were sent, against 1,144 on 64 workers,
and four of them had not ended after three minutes. No answer was wrong, and no worker passed its budget. That program had m7's fix.

It needs no cut. With `--kinds kill slow` the same happened after four kills and two slowed workers: six statements did not end, and
the coordinators did not answer in time to show three workers active again.

**Cause.** Not isolated. Both runs were starved: the check's own watch stalled over 130 times in each. It looks like a loop, in which late
answers have links probed, and the probes make more answers late. Separate machines have thirty times the processor time, so it may not
happen there. With one query at a time, `test_many_workers.py` passed on the same cores.

**Tests.** `test_m8_…` in `tests/bugs/test_admitted.py` runs that scenario, and is expected to fail. It runs only with `-m long`.

**Tried.** Nothing.
