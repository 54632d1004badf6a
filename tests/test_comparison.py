"""The comparison with other engines computes what it says, and its commands work."""

import re
import subprocess
import sys

import duckdb
import pytest

from benchmarks.compare import report, turns
from benchmarks.compare.engine import Answer, QueryFailed
from benchmarks.results import Results, Run
from benchmarks.variants import Variant
from harness import datasets, paths
from harness.answers import Expected, TieGroup

PEERS = ["duckdb", "hyper"]


def results(**times: list[float | None]) -> Results:
    """Each engine's time at the queries 0, 1 and so on. `None` is a failure, after a minute."""
    runs = [
        Run(str(query), Variant(engine=engine), "right" if seconds else "failed", seconds or 60)
        for engine, each in times.items()
        for query, seconds in enumerate(each)
    ]
    return Results({}, runs)


def printed(module: str, *arguments) -> str:
    command = [sys.executable, "-m", module, *map(str, arguments)]
    return subprocess.check_output(command, cwd=paths.ROOT, text=True)


def test_each_ratio_is_over_the_peer_that_is_hardest_to_beat():
    found = report.ratios(results(stored=[4, 4], duckdb=[1, 8], hyper=[4, 4]), "stored", PEERS)
    assert found == (8 / 8, pytest.approx(2**0.5), (4, "0"))


def test_a_peers_failure_is_no_gain_for_us():
    times = results(stored=[2, 2, 2], duckdb=[1, None, None], hyper=[3, 1, None])
    assert report.ratios(times, "stored", PEERS)[:2] == (2, pytest.approx(2))


def test_a_short_query_is_never_the_worst():
    found = report.ratios(results(stored=[0.09, 0.2], duckdb=[0.001, 0.1]), "stored", ["duckdb"])
    assert found.worst == (2, "1")


def test_a_wrong_answer_and_an_error_are_recorded_as_such():
    def outcome(engine) -> tuple[str, float]:
        run = turns.checked_run("stored", engine, "q", "", Expected([TieGroup([(1,)], 1)]), 60)
        return run.outcome, run.seconds

    def failing(sql, limit):
        raise QueryFailed("out of memory")

    assert outcome(lambda sql, limit: Answer([(1,)], 2, 3)) == ("right", 2)
    assert outcome(lambda sql, limit: Answer([(7,)], 2, 3)) == ("wrong", 2)
    assert outcome(failing) == ("failed", 60)


def test_two_builds_are_compared_and_the_total_comes_last(tmp_path):
    little = ["--scale", 0.1, "--queries", "01", "--repeats", 2, "--out", tmp_path]
    builds = ["--engines", "stored", "parquet", "--baseline", paths.PROGRAM]
    text = printed("benchmarks.compare", "nulls", *little, *builds)
    assert "8 of 8 answers were right" in text
    assert "stored over baseline_stored: total" in text
    saved = Results.load(tmp_path / "nulls-0.1-compare.json")
    assert all(run.processor_seconds > 0 for run in saved.runs)
    total = report.total(saved, "stored") + report.total(saved, "parquet")
    assert text.splitlines()[-1] == f"total {total:.3f} s"


@pytest.mark.long
def test_the_peers_are_installed_and_answer_rightly(tmp_path):
    little = ["--scale", 0.1, "--repeats", 1, "--out", tmp_path]
    text = printed("benchmarks.compare", "nulls", *little)
    assert "30 of 30 answers were right" in text
    assert "stored over duckdb or hyper: total" in text


def test_the_roofline_has_every_step_for_both_keys():
    text = printed("benchmarks.roofline", "--scale", 0.02, "--repeats", 1, "--ghz", 2)
    steps = re.findall(r"^([a-z ]+?)(?: +-?\d+ \(.*?\)){2}$", text, re.MULTILINE)
    assert steps == ["scan", "shuffle", "build", "probe", "aggregate", "many groups"]


@pytest.mark.parametrize("suite", datasets.HALVED_SUITES)
def test_half_of_a_suite_is_held_out(suite):
    usual, held_out = datasets.queries(suite), datasets.held_out_queries(suite)
    assert len(usual) == len(held_out) > 0
    assert set(usual.values()).isdisjoint(held_out.values())


def test_disorder_moves_rows_of_the_files_and_changes_none():
    def scans(disorder: float) -> list[tuple]:
        folder = datasets.dataset("freight", 0.01, disorder=disorder).tables["scans"]
        return duckdb.connect().execute(f"FROM '{folder}/*.parquet'").fetchall()

    in_order, moved = scans(0), scans(0.1)
    assert sorted(moved) == in_order
    assert sum(a != b for a, b in zip(in_order, moved, strict=True)) == len(moved) // 10
