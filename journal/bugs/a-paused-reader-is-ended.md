# A client that paused for a second lost its only query

**How it showed.** `test_a_stalled_reader_costs_the_coordinator_no_memory` failed on a busy machine. With a pause of three seconds, two of four runs
ended in "unread results take too much room".

**Cause.** The window only keeps slices from beginning. That join's slices make 100 to 200 MB each, and eight run at once.
The coordinator fetches them all, which can pass the default `max_spool` of 1 GiB.

**Fix.** A user's largest result counts as the widest window, 256 MiB, at most. The others count in full.

**Cost.** A user can hold more than `max_spool`, by what one query's running slices made. A full disk still ends the largest result.

**Not tried.** Leaving finished slices on their workers until the window has room would keep the limit exact. But their attempts stay
open until they are fetched, so the scheduler would have to tell them from stragglers.
