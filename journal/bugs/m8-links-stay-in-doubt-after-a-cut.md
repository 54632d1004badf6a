# m8: 240 workers on a few cores stay busy with their links after a cut (open)

**How it showed.** In the promise check, `crowd` with seed 5120 on 240 workers, held to eight cores that other work used too.
Groups of up to 24 workers were cut off, the last until 99 s. Links went on changing, 17,000 times from 180 s on, until the clients
were killed at 330 s. The nodes had opened 1.8 million connections by the end. Only 72 statements were sent, against 1,144 on 64 workers,
and four of them had not ended after 190 s. No answer was wrong, and no worker passed its budget. That program had m7's fix.

**Cause.** Not isolated. It looks like a loop: a cut has workers probe their peers, the handshakes take the processor, healthy peers
answer late, and those links are probed in turn. Separate machines have thirty times the processor time for that, so it may not
happen there. With two workers cut off, `test_many_workers.py` passed on the same cores.

**Tests.** `test_m8_…` in `tests/bugs/test_admitted.py` runs that scenario, and is expected to fail. It runs only with `-m long`.

**Tried.** Nothing.
