# big3: healthy workers behind a one-way cut were shown as `disk failed`

**How it showed.** Calls to two workers' ports were dropped. Both were `disk failed`, whose remedy is an empty folder, and they held both copies of a table.

**Found by** an independent test on many workers.

**Cause.** A call that did not get through counted like an inventory that the worker could not make. That also explains n49, where starved workers answered late.

**Fix.** A disk has failed only on its worker's word: an error, or that it has been stuck for 20 s. A worker that cannot be called is `cut off`.
If that would be most of them, they are `silent`, since at most half are ever `cut off`. Their copies count as little as before.

**Cost.** None.

**Tests.** `test_big3_…` in `tests/bugs/test_reports.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
