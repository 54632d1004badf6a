"""The rehearsal at full size: a real coordinator runs every query of every suite, on one machine.

    cargo build --release --bins --examples
    python -m benchmarks.rehearsal

It runs on 16 and on 1,000 workers of one slot, and on 240 of 32. For each query it prints the
longest step of the scheduling thread, the coordinator's memory, the events and the plan. It names a
wall where a query fails, stalls the others, or has another plan or writes more for each slot than
on 16 workers.

    stand_ins  Tables of 2.1 GB for each slot. The coordinator, its catalog, the load's cutting into
               files, the clients and all messages are real. The workers pretend. They run a scan's
               filters on a thin table, and work out the rest from its distinct counts and hot keys.
               No rows move, no row is out of order, no small table is analyzed, and no answer is
               checked.
    crowd      On the stand-ins: the peak hour's mix and lookups as fast as they go, and then 200
               long queries at once.
    real       Real worker processes on thin, stored tables, with every answer checked against
               DuckDB. The exchange and its writers are real, but files and outputs are fewer than
               they would be.

It exits with 1 if it has found a wall.
"""
