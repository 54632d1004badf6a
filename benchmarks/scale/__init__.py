"""The scale benchmark: stored freight tables on separate machines, with the same share on each.

Start the nodes with `node.sh`. Then, on the coordinator's machine:

    python -m benchmarks.scale --workers 240 --out results.jsonl load joins wrong_way reverse

The steps run in the order given, and each figure is appended to --out as soon as it is known.

    network        a shuffle of generated numbers: what the network allows
    load           makes the tables from the seed, and analyzes them
    joins          five freight joins, with true and with false statistics
    wrong_way      a side that the catalog puts at 10 MB is 40 GB, on 240 workers
    reverse        a billion rows are expected, and fifty found
    thrash         a side within a byte of the broadcast limit; slow some workers meanwhile
    version_split  streams and pivots for --seconds; crash, pause and cut off workers meanwhile
    peak_hour      the peak hour's mix from --clients at once, for --seconds

Every answer is checked against a non-adaptive run with true statistics. Those are kept beside
--out, so give a step with faults its answers beforehand, by running it with --seconds 0.
"""
