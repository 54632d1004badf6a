import argparse
import sys
import tempfile
from pathlib import Path

from harness import iceberg
from harness.cluster import Cluster
from tests.fuzz import iceberg as package
from tests.fuzz.iceberg.by_pyiceberg import PyIceberg
from tests.fuzz.iceberg.by_spark import Spark
from tests.fuzz.iceberg.history import play

WRITERS = {"pyiceberg": PyIceberg, "spark": Spark}

parser = argparse.ArgumentParser("python -m tests.fuzz.iceberg", description=package.__doc__)
parser.add_argument("--writer", choices=WRITERS, default="pyiceberg")
parser.add_argument("--histories", type=int, default=100)
parser.add_argument("--seed", type=int, default=1, help="of the first history")
options = parser.parse_args()
token = {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
with (
    tempfile.TemporaryDirectory() as folder,
    iceberg.Published() as catalog,
    Cluster(
        Path(folder, "cluster"), [folder, catalog.url], workers=2, environment=token
    ) as cluster,
    cluster.connect(prepare_threshold=None) as connection,
):
    seeds = range(options.seed, options.seed + options.histories)
    tally = play(seeds, WRITERS[options.writer](Path(folder)), catalog, connection)
print(*tally.failures, sep="\n")
print(*(f"{count:>8} {what}" for what, count in sorted(tally.counts.items())), sep="\n")
print(f"{len(tally.failures)} failures")
sys.exit(1 if tally.failures else 0)
