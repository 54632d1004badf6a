"""The scale benchmark: stored freight tables on separate machines, with the same share on each.

`run.sh` starts a node, and on the coordinator's machine also this:

    python -m benchmarks.scale --workers 240 --coordinator-pid PID --out results.jsonl load joins

The steps run in the order given, and each figure is appended to --out as soon as it is known.
Each has a time limit, which STEP=SECONDS changes. One that fails does not stop the others.

    machines       a fixed computation on every machine, and the raw network; waits for the workers
    network        a shuffle of generated numbers, which also makes the connections
    load           makes the tables from the seed, and analyzes them
    balance        waits for workers that came after the load to take their share
    joins          five freight joins, with true statistics
    misled_joins   the same with false statistics
    wrong_way      a side that the catalog puts at 10 MB is tens of GB, on 240 workers
    reverse        a billion rows are expected, and fifty found
    thrash         a side within a byte of the broadcast limit; slow some workers meanwhile
    extract        finds the answer for version_split, so it goes before any lie or fault
    version_split  streams and pivots for all its time; crash, pause and cut off workers meanwhile
    small_tables   loads the tables again at the peak hour's size, and times its queries alone
    peak_hour      the peak hour's mix from --clients at once, for all its time

Every answer is checked, against --totals if they have it, and else against a non-adaptive run with
true statistics. Those are kept beside --out.
"""
