"""What the tests and the benchmarks share. It knows Pivotwell only as a user does.

paths       where the program and the data are
datasets    TPC-H, TPC-DS and the freight data, made on first use
cluster     a local cluster of real processes, and faults to inflict on it
client      a PostgreSQL connection, and what the system tables say of a query
statistics  false table sizes
oracle      DuckDB, set to PostgreSQL's meaning
answers     whether rows are a right answer
database    a data set loaded into a cluster and into the oracle
scenes      tables made of queries, and things that happen while a statement runs
suite       what `scripts/test` runs, and its cache
"""
