# m4, L7: a read gave up on silent holders after 10 or 20 s

**How it showed.** On 130 workers, a pause of 16 s of a file's only holder and of one other worker gave 58030. So did 10
s without both holders, or 20 s without the only one, at any size.

**Cause.** Until its first lookup had ended, a query guessed from the number of silent workers whether to wait. And it
waited only for a single holder.

**Fix.** A query waits 45 s unless a lookup has shown that every holder has answered, and says so in `waiting_for`. A
file that no disk has is still an error at once. A write waits as long for a silent worker that it cannot do without.

**Tests.** `test_m4_…`, `test_a_read_and_a_write_wait_30_s_for_all_holders`, and the story
`silent_holders_are_waited_for`. That and `a_file_on_replaced_disks_is_an_error_within_ten_seconds` replace
`a_file_on_silent_disks_is_an_error_within_ten_seconds` and `one_silent_holder_is_waited_for`, which asserted the old
limits.

**Cost.** A read of a file whose holders are dead fails after 45 s, not 10 or 20, and keeps its place among the running
queries meanwhile.

**Second try.** The only holders were paused for 30 s under a query, an insert, `ANALYZE`, an export and a write that needed them all. None failed.
