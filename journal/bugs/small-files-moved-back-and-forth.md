# Small files moved back and forth

**Seen.** Four workers, 36 files, a stream open. One disk was emptied, and single rows were inserted for 3 s. One file was relisted up to 17 times.
A row kept eight amendments then, so four of ten takeovers failed with 40001. Keeping 256 only hid it.

**The wrong guess** was the single margin in `can_give`. That decides which copies are *made*, and the ping-pong needs no new copy.

**The cause.** The open query keeps every old copy on its disk. `relist` listed such a copy again whenever its disk had one file less than the fullest holder, with no
margin at all. For a file of 1 KB, each insert could turn that round. Two smaller errors shook the loads further: a transfer that had arrived but was still
called underway counted twice, and one that had ended did not count until its file's turn in the round.

**The fix.** Moves and relistings share one rule, `evens_out`: one of the disks must be 15% from the mean, and they must differ by 7% of it. A copy is not listed for balance while its
transfer is underway, and the largest files are listed first.

| Most relistings of one file | Before | After |
|---|---|---|
| `replication/src/tests/small_files.rs` | 5 with the first seed | At most 3 with each of 40 seeds |
| The run above, ten times, sampled from the catalog | Up to 17 | 2 or 3, and ten of ten takeovers succeed |

Three is what one repair and a move of each copy take. **Cost:** a disk that comes back with its old copies takes back its share only to within 15% of the mean, as a new one does.
