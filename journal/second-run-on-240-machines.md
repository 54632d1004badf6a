# Recovery by cost, joins in place and the new shuffle, on 240 machines

## The questions

On one machine, 240 workers share 32 cores and a loopback. The test bed can count their bytes and peers, but it only models what a real link costs, and its processes are never
slow as machines are. So three questions need separate machines. 240 is the fewest at which we have seen the trouble: 64 kept 84% of the efficiency of 16, and 240 kept 48%.

1. Has [recovery by cost](recovery-by-cost.md) ended the false alarms, and where does the time of a shuffle go without them?
2. Do joins in place scale like scans, with 1% of the rows out of order?
3. Does the new shuffle keep 70% of its efficiency on keys in no order, and what share does plain TCP keep?

The first is asked before the work on the others, so that it can steer that work.

## The first question, on `a21d5ad2`

One-core workers with mutual TLS, at scale 36 each, with no disorder and no injected fault. Each figure is one run, and every answer equalled the generator's totals.
Processors differed by over a factor of two, and the network was a tunnel on the same core. Plain TCP from all to all gave the median machine 122 MB/s on 16, and 78 on 240.

| Seconds | 16, true statistics | 16, inverted | 240, true | 240, inverted |
|---|---:|---:|---:|---:|
| `01_correlated_filters` | 3.9 | 3.2 | 9.6 | 6.8 |
| `03_correlation_across_a_join` | 13.8 | 4.8 | 32.2 | 11.3 |
| `09_late_skew` | 23.1 | 23.0 | 63.0 | 62.2 |
| `19_chain` | 4.1 | 3.3 | 15.6 | 10.7 |
| `20_star` | 14.4 | 2.1 | 19.9 | 7.1 |
| Efficiency | | | 42% | 37% |

- **The false alarms are nearly gone.** From 0.8 to 2.4% of the work was repeated on 240, most of it by races at the ends of stages.
- **True statistics were up to seven times slower than false ones.** No run on one machine had shown that. Correlated filters made few rows seem to survive, so narrow
  columns were left for later, and fetching them shuffled whole tables again: 24 GB against 1.2 in `20_star`.
- **Serving shuffled rows is the loss.** It took 4,357 of the 6,868 core-seconds of `09_late_skew` on 240: 22 ns for each byte sent, against 7 on 16. On one worker, the thread that serves had
  57% of the process's samples, over half of them in the kernel, opening files and copying from the page cache.
- **Scans scale,** unless an earlier query's spills have emptied the page cache. That is the likely reason why the last `20_star` waited 5 s in its scan.
- **Lookups did not:** 103 a second on 16, and 18 on 240.

## The other two, on `dd7a4087`

The same sizes and seeds, now with 1% disorder. [The raw results](../benchmarks/results/scale/dd7a4087) give an efficiency of 48% with false statistics, and 40% with true ones. This build lacked [skew by key](skew-by-key.md) and [the shorter ends of stages](ends-of-stages.md).

**Joins in place are three times as fast, and do not yet scale like scans.** Under false statistics the five joins went from 36 s to 14 on 16 workers, and from 98 to 30 on 240.

- `09_late_skew` needs 3.8 s of each core at both sizes, and is one stage. It took 5.1 s on 16 and 12.1 on 240, where half of the slots' time was idle.
- That is no tail of stragglers: its 5,645 attempts committed at an even rate for eleven seconds. Workers ran from 2 to 52 of them.
- One worker that we watched computed for four seconds, reading 100 MB/s from its disk with little waiting. Then it sent and received 45 MB, and was nearly idle for five seconds.
  The median worker still had attempts open for 11 s in all. So attempts wait, probably for files on other workers.
- Two guesses are untested. In the last tenth of `scans` every slice needs the stuck parcel's page of `shipments`, which only two workers hold. And a slice that leaves its holder fetches both tables.
  Reads of stored files from peers are not in the profile's bytes, which is why we cannot tell. Count them first.
- With true statistics, one join of `19_chain` turned from in place to a shuffle of all of `shipments`, 69 GB, to meet 1.6 million rows. It took 11.6 s, against 5.2 with false statistics.
- `20_star` still shuffles by customer, and that half of it takes 2.3 s for 0.6 s of each core.
- Races at the ends of stages repeat up to 4.5% of the work.

**The shuffle keeps 54%,** where plain TCP kept 71% for the median machine and 23% at the first percentile. Serving costs 10 ns a byte on 240, from 22. On 16 workers `09` in no order
took 32.0 s, against 30.3 before, on a network that was a sixth slower.

**Lookups** went from 18 a second to 730 on 240, and take as long as on 16. **Loading** `scans` took 109 s against 71, with the disorder to generate and the strays to sort.
