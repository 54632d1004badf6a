# c7: a file that never opens stopped the cluster for good

**How it showed.** Files were replaced by FIFOs under an open cursor. Every compute thread stayed in `open`,
and other queries waited without end.

**Cause.** The watchdog judged a turn only by processor time.

**Fix.** A file is opened without waiting, and must be a regular one. For a mount that hangs, a turn whose
clock stands still for a second gives its core to a new thread, and is given up like any other 5 s after it
was told to stop.

**Test.** `test_c7_…` in `tests/bugs/`, and `a_blocked_turn_gives_up_its_core_and_is_lost_once_it_is_unwanted`
in `containment`. No real mount was made to hang.

**Cost.** A worker whose thread is given up so is worn, and restarts when it can.

**Second try.** A FIFO as the source of `COPY … FROM` and as the location of a new table, alone and in a folder, as CSV
and as Parquet, was refused at once.
