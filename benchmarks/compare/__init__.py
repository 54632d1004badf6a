"""Times suites on several engines in turns, on the same cores, and checks every answer.

    scripts/python -m benchmarks.compare freight tpch --scale 10
    scripts/python -m benchmarks.compare keys --scale 10 --engines stored --baseline OLD/pivotwell

The engines:

    stored          Pivotwell, on stored tables
    parquet         Pivotwell, on the Parquet files
    duckdb          DuckDB 2.0, on tables that it has loaded
    hyper           Hyper, on tables that it has loaded
    duckdb_parquet  DuckDB 2.0, on the Parquet files

--baseline adds another build of Pivotwell beside `stored` and `parquet`. DuckDB 2.0 and Hyper are
installed under target/ on first use. The last line is this build's total time, which suits tools
that compare two checkouts. The exit code is 1 if Pivotwell failed a query or gave a wrong answer.
"""
