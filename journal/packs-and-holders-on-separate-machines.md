# Packs, and work that stays with its holders, on separate machines

## The questions

Loopback makes sending cheap, and the stand-ins of [the rehearsal](rehearsal-at-full-size.md) move no rows. So these need separate machines:

1. Do the five joins keep 80% of the efficiency of 16 machines on 240, and is their tail under a tenth?
2. Is a shuffle within twice its limit? How much work is repeated, and what does a worker cost that is lost at 75%?
3. Does loading take at most 1.3 times as long as on 16?
4. Does the peak hour on the full tables end with no failure, and with a p99 slowdown of 2?

One smaller question comes first, because a mistake on 240 machines costs an hour of all of them. Do the benchmark's scripts work on fresh machines that have none of our packages,
with mutual TLS, the probe, the generator's totals and a timed loss, and how long does each step take? Four one-core workers and a coordinator answer it.

They do. With a quarter of the usual data for each worker, all steps but `long_queries` took four minutes, and every answer was right. The shuffle of 1.8 s that lost a worker took 3.0.
The tunnel's work showed as waiting for a core: 31% of the slots' time in that shuffle's join, beside 12% of sending.

The first run on 240 left gaps in the loads, the shuffles and the peak hour. A second run asks whether the later changes close them: statistics that loads gather and sorts in two levels,
the fixes of late packs and of the route that `auto` takes, and divided slices and ranks.

## The first run

The program was `c7f93dc8`, on 16 and on 240 one-core workers. [The manual](../docs/scale.md#separate-machines) has the method and the figures, and
[the raw results](../benchmarks/results/scale/c7f93dc8) have the rest. Every answer was right. The efficiency, the load and the lost worker met their aims once they were corrected for the machines' speeds.
The tails, the shuffles, the repeated work and the peak hour did not.
