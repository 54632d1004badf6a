# s8: two workers on one folder made the keeper delete every copy

**How it showed.** Two workers drew different ids for one folder. One file then showed on two disks, and its "surplus"
copy was deleted.

**Cause.** Nothing locked the folder.

**Fix.** A worker locks its folder before it touches anything. It waits 5 s for a process that was just killed, and then
exits. The lock ends with the process, and with a restart in place.

**Tests.** `test_s8_…` and `test_a_second_worker_on_a_folder_exits_and_touches_nothing`.

**Cost.** None.

**Second try.** A second worker that reached the folder by a symbolic link exited after 5 s.
A second worker whose `tables` was a link to the first's did not join, and the table stayed.
