"""The scale benchmark: stored freight tables on separate machines, with the same share on each.

`run.sh` starts a node, and on the coordinator's machine also this:

    python -m benchmarks.scale --workers 240 --coordinator-pid PID --out results.jsonl load joins

The steps run in the order given, and each figure is appended to --out as soon as it is known. Each
has a time limit, which STEP=SECONDS changes, and so has each query. One that fails does not stop
the others. Each ends by printing where its time went, which is also kept in a `.md` file beside
--out.

    machines       a fixed computation, the raw network and the totals; waits for the workers
    network        a shuffle of generated numbers, which also makes the connections
    load           makes the tables from the seed, and analyzes them
    balance        waits for workers that came after the load to take their share
    joins          five freight joins, with true statistics
    misled_joins   the same with false statistics
    unordered_joins  two of them on keys that lie in no order, so that they must be shuffled
    misled_unordered_joins  the same with false statistics
    routes         the first of those, with each `shuffle_route` forced
    all_joins      all thirty freight joins, with true statistics
    misled_all_joins  the same with false statistics, checked against those answers
    lookups        one parcel in three tables, alone and then from 128 clients for all its time
    wrong_way      a side that the catalog puts at 10 MB is tens of GB; keys in order, and in none
    reverse        a billion rows are expected, and fifty found
    thrash         a side within a byte of the broadcast limit; slow some workers meanwhile
    extract        finds the answers for version_split, so it goes before any lie or fault
    version_split  streams and pivots for all its time; crash, pause and cut off workers meanwhile
    lost_machine   a shuffled join, calm and then begun so that --loss-at is at 75%; kill one then
    times_alone    times 200 queries of the peak hour's mix alone, so it goes before any lie
    peak_hour      that mix at --rate for all its time, on the full tables with false statistics
    capacity       how many of them the cluster answers a second, for clients that never pause
    peak_hour_at_capacity  the mix at 60% of that
    peak_hour_with_faults  the same; crash, pause and cut off workers meanwhile
    long_queries   200 of the mix's reports at once

Every answer is checked, against the generator's totals if they have it, and else against a
non-adaptive run with true statistics. Those are kept beside --out. A query of the mix that takes
over half a second and has no totals is checked only against its own run alone. The totals come from
--totals, or the machines work them out, if TOTALS_PROGRAM names the example `totals` on each.

A step that needs true statistics after a lie analyzes its tables again, so put `joins`,
`unordered_joins`, `all_joins`, `times_alone` and `extract` first.
`python -m benchmarks.scale.report` judges the results.
"""
