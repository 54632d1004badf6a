# Fewer bytes in a shuffle

## The problem

[On 240 machines](packs-and-holders-on-separate-machines.md) shuffles took four to five times their limit, and over three on 16. We expected to find the cause in TLS, copies or system calls.
The same run's figures say otherwise. By the grid, `03` spent 20 ns of a worker's core on each byte, in sending and in waiting for the tunnel together, where plain TCP takes 15.
Directly it spent 32, and the difference is about 2 ms for each call. So a bit in each row of `09` costs a worker 0.36 s for each hop, and the transport has at most a quarter to give.

A profile agrees. It is of nine workers on loopback with mutual TLS, by the grid, on a loaded machine:

| Share of the workers' samples in `09` | |
|---|--:|
| Threads that compute | 75% |
| Of those, the largest: sorting into cells 5%, the join's lookups 4%, packing numbers 7%, finding repeats 3% | |
| The sockets' thread, with the kernel | 19% |
| Of those: AES-GCM both ways 1.5%, copies in user space 2.6% | |
| Making pages | 3% |

The cipher, the frames and the read buffer were left as they are.

## What was changed

| Change | By itself |
|---|---|
| Neighbouring rows with the same number or UUID store it once | On 16 machines a worker sent 604 MB in `09`, and not 874. About 35 MB of that gain is the next change's. |
| A row is not stored if its join drops it for a NULL key | 160 MB in `03`, and not 215. Three invoices in ten have no shipment, and they had also made a hot bucket with three stages of its own. |
| The grid is taken below 4 MiB a pair among 512 or more workers of one slot, and below 2 among 256 | Simulated on 1,000 machines, a join of `03`'s size takes 5.8 s, and 14.7 directly. The threshold is from the 2 ms above, for two waves and a cold connection. |
| Stages that are cut where their rows lie have homes, and small ones keep to the grid's rows | `all_peers.py` on 128 workers: the most peers of one worker fell from 64–69 to 38, in one run. Its limit is 33, so it **still fails**. Who calls the others was not traced. |
| Those stages have the relays' places beside the slots, and packs one more | Not measured alone. On 240, 90% of the workers had ended the hot bucket's filter after 38 s, because the large join had one more place than it. They now do after 0.6 s. |
| Outputs may keep three fifths of the pool, and not two | Not measured. `09` wrote 1.0 GB on a worker that kept 0.85, and its join tables of 1.1 GB pushed more out. That was its 6 s on disk, we infer: eviction is not reported as a spill. With fewer bytes as well, that time is gone. |
| A run's index is searched from a guess | Not measured. With 1,000 workers a run has 16,384 cells, and each reader visits it once. |

A late pack had been sent to its worker only 58 ms before it ended. By reading, a search for homes that had failed was not repeated when another stage's commit made room, and a later relay took the place.

Together with that day's other changes, one run each:

| Seconds | 16 machines, before | After | 240, before | After |
|---|--:|--:|--:|--:|
| `03` | 8.6 | 6.7 | 18.4 | 11.8, by the grid; 12.3 directly |
| `09` | 36.5 | 27.1 | 64.1 | 42.6 |

## Longer runs

That run still spent 16 ns on sending each byte of `09`, and 4 on those of `03` by the grid. `09` had 1,204 readers, and each visits every run for about 70 rows. A visit costs about 6 µs at both ends together.
These are nanoseconds of processor for a row, to write and then to read over loopback without TLS. The rows are 49 million like those of `09`, in a variant of the `exchange` example. Each is the better of two, on a loaded machine.

| A run | Write | Read by 32 | 128 | 512 | 2,048 |
|---|--:|--:|--:|--:|--:|
| 2 MiB | 19 | 9 | 16 | 39 | 118 |
| 4 MiB | 25 | 9 | 13 | 25 | 66 |
| 8 MiB | 29 | 8 | 10 | 17 | 34 |
| 16 MiB | 32 | 8 | 9 | 12 | 31 |

So a run now has 16 KiB for each expected reader, from 2 to 8 MiB. This came after the runs on separate machines. A writer does not know that the grid will read it in only 128 ranges, where the change costs about 3 ns a row.

## Sorts

The sort of a load's strays left its slots idle for 56% of the time, and its last range had seven times the average rows. Each output reported the middles of 64 equal parts of its keys.
All outputs had like keys, so all reported the same 64 places, and 694 ranges were cut among those clusters. Each output and each run now has a phase of its own. With that, the sort of `scans` on 240 machines took 8.3 s and not 18, and that of `shipments` 9.4 and not 15. No large sort's last attempt stood out by its rows.
Its slots are still idle for over two fifths of the time. Strays are still sorted by ranges, and not at their holders.

## Filters

Many keys that fill nine tenths of their range are no longer sent: the range stands for them. On 16 machines `18_empty_side` had each worker read 60 MB of such keys. The gain was not timed.

The draft in which a worker's slots build a filter together (`2dcb39d1`) was tried again, and still applies. It could not be timed: with 6 million keys on 12 slots the planner sent no filter,
since it counts all slots as waiting for one thread. It stays out until that price is changed with it.

A filter is still not built once for the cluster. It grows with the cluster, while a worker's share of the probe side does not. On 1,000 workers an exact bitmap of the customers has 225 MB, and the shipments that
it could spare a worker have about as much. Bloom filters that are merged by bucket would take 16 bits a key where packed keys take 22 to 36, and two more stages. By arithmetic that pays between about 5 and 100 million keys.

## What stands in the way

- **Fewer bytes lower the limit too,** since it counts the bytes that were sent. What is left is about 100 ns of computing for each row, which the limit puts at 4.
- **A key still sends the 12 bits that its bucket implies.** With a hash that is a bijection on a key's low bits they could be left out, which by arithmetic is 16% of `09`'s bytes and 24% of `03`'s. It would double the cost of hashing an integer everywhere.
- **A relay packs rows of many holders together,** so times and ids that were close take some more bits on the second hop.
- **Nothing is sent during the scans.** Where sending uses the same core, that could only fill the scans' idle ends, which were 6 to 22% of their 3 to 10 s. It would gain more where the network is the bound, and no such machines were measured.
- **All tasks of a hot key fetch its few partners from the same worker,** and not along a route.
