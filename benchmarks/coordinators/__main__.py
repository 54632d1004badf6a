import argparse

from benchmarks import coordinators, local
from benchmarks.coordinators import delay, journal, throughput

PARTS = {"delay": delay.measure, "throughput": throughput.measure, "journal": journal.measure}


def main() -> None:
    name, description = "python -m benchmarks.coordinators", coordinators.__doc__
    parser = argparse.ArgumentParser(name, description=description)
    add = parser.add_argument
    add("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    add("--catalogs", nargs="+", choices=("sqlite", "postgres"), default=["sqlite", "postgres"])
    add("--scale", type=float, default=10, help="of the freight data")
    add("--repeats", type=int, default=3)
    add("--seconds", type=int, default=5, help="of each count of short queries")
    add("--coordinator-cores", type=int, default=1, help="of each, while short queries are counted")
    add("--seed", type=int, default=1)
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    lines = [
        f"{catalog}, {line}"
        for part in options.parts
        for catalog in options.catalogs
        for line in PARTS[part](options, catalog)
    ]
    print("\n".join(["", *lines]))


main()
