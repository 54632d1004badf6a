# Where a file's copies go

**The problem.** A write gave its second copy to one of the next eight disks, but repair and rebalancing
chose the emptiest disk anywhere. So every replaced disk came to share files with many others, and in time
any two workers lost together would lose a file. Nothing knew of racks.

| Option | |
|---|---|
| Fixed copysets, kept in the catalog | The fewest pairs. But the keeper has no memory, and each join and loss would have to change the sets and move files to match. Not built. |
| A ring that interleaves the zones by rank | Even, but one worker's loss shifts its zone's ranks, and so changes the neighbours of many. Not built. |
| **The ring of the disks' random ids, skipping the own zone** | A change moves only its neighbours' neighbours. Writes, repairs and moves all follow one rule. |

With three neighbours on each side, 720 of the 28,680 pairs of 240 disks may share a file. The keeper's
test replaces 60 of 240 disks in 30 zones, one after another, and ends with 704 pairs, which is 2.5%:

    cargo test --release -p pivotwell-keeper few_pairs -- --nocapture

**The price.** A lost disk's files are made again by about a dozen disks and not by all, so repair on a large
cluster is slower, and we have not timed it. Disks are also less even: that test ends with 24 to 47 copies a
disk, around a mean of 40.

**A wrong guess.** Files moved only from a disk above the mean. A new disk whose neighbours were all below it
then stayed empty for good. A disk now also gives when it is far above the emptiest.
