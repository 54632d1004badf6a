"""Random joins over random tables, under random settings, lies and pivots, compared with DuckDB.

    python -m tests.fuzz --queries 100000
    python -m tests.fuzz --replay 1234.56

A round is a set of tables, a lie and some queries, all decided by the round's seed.
"""
