"""The peak hour: how much slower than alone are queries that share a cluster?

    scripts/python -m benchmarks.load --scale 30
    scripts/python -m benchmarks.load --scale 10 --scenarios steady --queries 500 --seconds 20
    scripts/python -m benchmarks.load --server HOST:PORT --scenarios steady overload

A query's slowdown is the time from its planned arrival to its last row, over its best time alone
with true statistics, or over 100 ms if that is more. An error or a wrong answer counts as infinite.
Capacity is the throughput of 24 clients that never pause. In the scenarios, queries arrive at
random, whether or not earlier ones have ended. Statistics are false for these and for capacity.

    steady    at 60% of capacity
    kill      the same, and one worker is killed after a quarter of the arrivals, for good
    pause     the same, and one worker is paused there for 30 s
    overload  at twice the capacity

Answers are checked against DuckDB. With --server, the freight tables must exist on that cluster,
their statistics are replaced, and answers are checked against its own non-adaptive runs.
"""
