# t1: a worker that was about to restart failed innocent queries

**How it showed.** One query filled the heap of C. In the 200 ms before the worker restarted, another ended in `53200`, or was
told that it had crashed a worker.

**Cause.** An emergency stopped only the threads that were in a turn. The culprit gave its seat back when it was named, so a waiting
attempt got the worker "to itself" while the culprit's memory was still there, and was blamed for the shortage.

**Fix.** Once an emergency is declared, no thread begins a turn, no seat is given out or back, and every outcome is the emergency.
An attempt that had no seat reports nothing. It ends with the worker's stream, as after a kill, which uses up none of its slice's tries.

A thread that has been given up can go on filling that heap, with no seat. So beside a lost thread no lone attempt is convicted,
and memory that the allocator does not see counts towards the worker's wear. This part came from reading, and has no test.

**Test.** `test_t1_a_worker_that_is_about_to_restart_fails_no_innocent_query`. The `heap_of_c` test is unchanged.

**Cost.** An attempt with no seat is made again up to 0.2 s later than it was. One more atomic load for each turn.
