"""Whether short queries notice the others: beside heavy joins, through a fault, and in a flood.

600 connected users send the queries of `freight/peak_hour.toml` to stored tables with false
statistics, at 60% of capacity. Arrivals do not wait for answers, and DuckDB checks each answer.

    steady     only that
    heavy      beside two long joins that never pause
    kill       the same, and a worker is killed
    pause      the same, and a worker is paused
    flood-2    ten more users bring the load to twice the capacity
    flood-5    and to five times

Each worker is held to its own cores, so that a lost worker is lost capacity.
"""
