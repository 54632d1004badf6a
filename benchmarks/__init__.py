"""Times a suite of queries on a local cluster, and checks every answer against DuckDB.

    scripts/bench tpch --scale 10
    scripts/bench freight --scale 10 --parts regret static --plot regret.svg
    scripts/bench tpch --scale 1 --parts speed regret --queries 05 09 --lies inverted --repeats 1

The parts:

    speed     time with true statistics, and its ratio to DuckDB's on as many threads
    regret    time under each lie, with file_statistics on and off, over the better of the
              adaptive and the non-adaptive time with true statistics
    static    the same for adaptive = off, with one run under each lie
    overhead  adaptive over non-adaptive time, where no estimate had to be corrected
    forced    time with true statistics, over that of the best plan that settings can force
    latency   a join of two tiny tables
    gain      the time of the program that --baseline names, in turns with this one
    spark     Spark's time with true statistics, on executors like the workers
    spark_regret  Spark's time under each lie, once, over its time with true statistics

A time is the median of the repeats. Regret, overhead and forced count any run as at least 100 ms.
With --closer-look, both sides of a regret above 1.3, or of an overhead above 3%, are then run that
many times more, once and for all. No run is dropped, and the figures from before are printed too.
"""
