"""Damaged Parquet files, read on small workers beside a client that must notice nothing.

scripts/python -m tests.fuzz.files --files 20000 --seed 1

A damaged file must give an error that names it, or rows. Rows may differ from the sound file's only
if no checksum covers the damage. No node may die.
"""

import argparse
import concurrent.futures
import random
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa

from harness import parquet
from harness.bystander import Bystander
from harness.cluster import Cluster
from tests import test_other_writers as others

BUDGET_MIB = 256
_CLIENTS = 3
_ROWS = slice(3_000, 4_200)
_CODECS = ["none", "none", "none", "snappy", "snappy", "zstd", "lz4", "gzip", "brotli"]
_EXPECTED_STATES = {"XX001", "42804", "42702", "53200", "0A000"}
#: Each is a count or a length that no file backs.
_HUGE = [
    parquet.varint(number) for number in (2**28, 2**31 - 2, 2**32 - 2, 2**40, 2**63, 2**64 - 1)
]


@dataclass
class Sound:
    """A file to damage, and what to ask of it."""

    content: bytes
    has_checksums: bool
    columns: str = "*"

    def __post_init__(self) -> None:
        self.pages = parquet.pages(self.content)


def sound_files(rng: random.Random, count: int, folder: Path) -> list[Sound]:
    """Few columns each, of every type, in every encoding and codec."""
    rows, files = others.rows()[_ROWS], []
    rows = rows.append_column(
        "tags", pa.array([[("k", n)] for n in range(len(rows))], pa.map_(pa.string(), pa.int64()))
    )
    layouts = [options() for options in others.PYARROW.values()]
    for _ in range(count):
        table = rows.select(
            ["n", *rng.sample(rows.column_names[1:], 3), "word"][: rng.choice([4, 5])]
        )
        table = table.select(
            [table.column_names.index(it) for it in dict.fromkeys(table.column_names)]
        )
        if rng.random() < 0.15:
            version, codec = rng.choice(["v1", "v2"]), rng.choice(["uncompressed", "snappy"])
            how = f"PARQUET_VERSION {version}, COMPRESSION {codec}"
            duckdb.from_arrow(table).query(
                "t",
                f"COPY t TO '{folder}/it' (FORMAT parquet, {how})",
            )
            files.append(Sound((folder / "it").read_bytes(), has_checksums=False))
            continue
        options = rng.choice(layouts) | {
            "compression": rng.choice(_CODECS),
            "write_page_checksum": rng.random() < 0.3,
            "row_group_size": rng.choice([500, 5_000]),
            "max_rows_per_page": rng.choice([150, 5_000]),
        }
        files.append(Sound(parquet.written(table, **options), options["write_page_checksum"]))
    return files


def with_large_pages(rng: random.Random) -> list[Sound]:
    """Their pages are streamed, and their dictionaries go to disk."""
    texts = [rng.randbytes(200).hex() * 20 for _ in range(5_000)]
    table = pa.table({"n": range(len(texts)), "text": texts})
    whole = {"data_page_size": 1 << 30, "dictionary_pagesize_limit": 1 << 30}
    return [
        Sound(
            parquet.written(table, use_dictionary=coded, write_page_checksum=coded, **whole),
            coded,
            "n, md5(text)",
        )
        for coded in (False, True)
    ]


def damage(rng: random.Random, sound: Sound) -> tuple[bytes, bool]:
    """The damaged file, and whether checksums cover all of the damage."""
    content, page, footer = (
        bytearray(sound.content),
        rng.choice(sound.pages),
        parquet.footer(sound.content),
    )
    indexes = range(sound.pages[-1].body.stop, footer.start)
    # A body begins with the counts and the widths of its levels and values.
    bodies = [page.body, page.body[:48], page.body[:48]]
    whole = range(len(content))
    elsewhere = [page.header] * 2 + [footer, footer, footer[:120], indexes, whole[-8:], whole]
    part = rng.choice(bodies + elsewhere) or footer
    for _ in range(rng.choice([1, 1, 2, 6])):
        at, huge = rng.choice(part), rng.choice(_HUGE)
        flipped = bytes([content[at] ^ 1 << rng.randrange(8)])
        filled = rng.choice([b"\0", b"\xff"]) * rng.choice([1, 4, 64])
        long_list = b"\xfc" + huge
        new = rng.choice([rng.randbytes(1), rng.randbytes(8), flipped, filled, huge, long_list])
        new = new[: part.stop - at]
        content[at : at + len(new)] = new
    if rng.random() < 0.04:
        at = rng.randrange(len(content))
        return content[:at] + rng.choice([b"", content[at + 1 :], b"\0" + content[at:]]), False
    return content, sound.has_checksums and part in bodies


def _answers(connection: psycopg.Connection, table: str, sound: Sound) -> list[Counter]:
    """As text, since Python has no values for some of what damage makes."""
    answers = []
    for where in ["true", "n % 400 = 150 AND n > 3300"]:
        result = connection.execute(f"SELECT {sound.columns} FROM {table} WHERE {where}").pgresult
        columns = range(result.nfields)
        answers.append(
            Counter(
                tuple(result.get_value(row, it) for it in columns) for row in range(result.ntuples)
            )
        )
    return answers


def _try(
    connection, file: Path, sound: Sound, expected, rng: random.Random
) -> tuple[str, str | None]:
    """The outcome, and what is wrong with it."""
    content, is_covered = damage(rng, sound)
    file.write_bytes(content)
    try:
        connection.execute(_create(file))
        is_same = _answers(connection, file.stem, sound) == expected
    except psycopg.Error as error:
        # With no bounds and no checksum, such a time is one that fastparquet may have written.
        is_timedelta = not is_covered and "has a time outside the day" in str(error)
        names_it = (error.sqlstate in _EXPECTED_STATES or is_timedelta) and file.name in str(error)
        if not is_covered and error.sqlstate in ("42703", "42883"):
            return "other columns", None
        return f"error {error.sqlstate}", None if names_it else f"{error.sqlstate} {error}"
    if is_same:
        return "the same rows", None
    return "other rows, under no checksum", "other rows despite checksums" if is_covered else None


def _create(file: Path) -> str:
    return f"CREATE OR REPLACE EXTERNAL TABLE {file.stem} STORED AS PARQUET LOCATION '{file}'"


def fuzz(
    cluster: Cluster, folder: Path, seeds: range, large_one_in: int = 200
) -> tuple[list[str], Counter]:
    """The findings, and how often each outcome came. A seed alone decides its file."""
    small, large = sound_files(random.Random(0), 150, folder), with_large_pages(random.Random(0))
    findings, outcomes, expected = [], Counter(), {}

    def client(number: int) -> None:
        file = folder / f"damaged_{number}.parquet"
        with cluster.connect(prepare_threshold=None) as connection:
            connection.execute("SET statement_timeout = '60s'")
            for seed in seeds[number::_CLIENTS]:
                rng = random.Random(seed)
                sound = rng.choice(large if seed % large_one_in == 0 else small)
                if id(sound) not in expected:
                    file.write_bytes(sound.content)
                    connection.execute(_create(file))
                    expected[id(sound)] = _answers(connection, file.stem, sound)
                outcome, finding = _try(connection, file, sound, expected[id(sound)], rng)
                outcomes[outcome] += 1
                if finding:
                    findings.append(f"seed {seed}: {finding}")
                if not all(node.alive for node in cluster.nodes):
                    return findings.append(f"a node died at about seed {seed}")

    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(client, range(_CLIENTS)))
    return findings, outcomes


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.files", description=__doc__)
    parser.add_argument("--files", type=int, default=2_000)
    parser.add_argument("--seed", type=int, default=1, help="of the first file")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder, "cluster"), [folder], workers=2, memory=f"{BUDGET_MIB}MiB") as cluster,
    ):
        seeds = range(options.seed, options.seed + options.files)
        with Bystander(cluster) as bystander:
            findings, outcomes = fuzz(cluster, Path(folder), seeds)
        findings += bystander.complaints()
    print(bystander.summary())
    print(*findings, *(f"{count:>8} {what}" for what, count in outcomes.most_common()), sep="\n")
    print(f"{len(findings)} findings")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
