# The ends of stages

## The problem

On 512 machines workers idled for a fifth to over half of each query. `timed stages 1000 24000000 1` showed one cause. A scan that takes each worker 0.73 s took 2.5,
against 0.87 on 16. The rule that spares small stages from enlisting every worker had cut it into fewer slices than there are workers. Its first eight
slices each read four or five files from afar, began first, and ended last.

## Options

Simulated seconds on 1,000 uneven workers, over two seeds: the median and the worst. `Sieve` ran three times a seed.

| Slices for each slot, at least | `Sieve` | `History` | `Star` | Tasks |
|---|---|---|---|---|
| As before | 2.53, 4.89 | 5.97, 6.66 | 4.07, 4.84 | 43,000 |
| Two | 2.00, 2.16 | 5.35, 5.46 | 4.40, 5.93 | 43,200 |
| **Four** | 1.91, 2.19 | 4.86, 5.56 | 4.28, 4.79 | 54,800 |
| As before, but a scan is raced by the rows that it has read | 2.37, 5.02 | 5.63, 6.89 | 3.93, 5.30 | 46,800 |
| Four, and so raced | 1.75, 2.17 | 4.56, 5.33 | 4.01, 5.92 | 59,000 |

Four was chosen, for stored tables with a file for each slot. Racing by rows sent six to nine times the bytes in `Sieve` for a gain within the seeds' spread, and was not kept.
It was one more case in `StageEntry::lateness`. The simulator's coordinator takes no time, and a real one starts about 11,000 attempts a second.

## Not done

- Independent stages already run together. In `19_chain` each large scan waits for a runtime filter from the one before, and to start it early would write unfiltered rows.
- Readers still wait for an exchange to seal.
- `Sieve` still takes 2.2 times as long as on 16. What is left of its end is machines that turn slow, and the races that read from them.
