# The third run on 240 machines

## The questions

1,000 machines wait for a clean [rehearsal](rehearsal-at-full-size.md), and for 240 to have answered what they can. Neither holds. The rehearsal of the other suites names many joins that write over 1.5 times as much for each slot as on 16 workers.
And since [the last run](all-steps-on-240-machines.md), the ranking, the sizes of slices, the recovery of readers and the exchange have changed, and four steps have not run on today's design at all.

1. Do the five joins keep their time, and do shuffles come nearer their limit?
2. Does the p99 slowdown fall, calm and with faults? If not, what do the slowest queries wait for?
3. Do `13` and `28` end within their limit, and is any join slowed by over 1.3 by false statistics?
4. Does a misjudged side pass a budget, do wavering counts change a join over twice, and what does a machine cost that is lost late in a shuffle?

Sixteen machines run first. They give the yardstick, and show whether the program works on separate machines.
