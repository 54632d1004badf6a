"""The benchmark computes what it says, and its command works."""

import math
import re
import subprocess
import sys
from collections import Counter
from random import Random

import pytest

from benchmarks import medians
from benchmarks.load.mix import zipf
from benchmarks.load.summary import percentile
from benchmarks.results import Results, Run
from benchmarks.variants import ADAPTIVE, PARTS, STATIC, Variant
from harness import paths


@pytest.mark.parametrize(
    ("adaptive", "static", "misled", "regret"),
    [(1.0, 2.0, 3.0, "3.00"), (2.0, 1.0, 3.0, "3.00"), (0.01, 0.02, 0.15, "1.50")],
)
def test_regret_is_over_the_better_true_run_and_has_a_floor(adaptive, static, misled, regret):
    runs = [
        Run("q", ADAPTIVE, "right", adaptive),
        Run("q", STATIC, "right", static),
        Run("q", Variant("lie"), "right", misled),
        Run("q", Variant("lie", file_statistics="off"), "timed out", misled),
    ]
    results = Results({"lies": ["lie"]}, runs)
    assert list(map(str, results.regrets("q", "on"))) == [regret, f">={regret}"]
    assert results.faults == runs[-1:]


def test_a_closer_look_takes_both_sides_of_a_high_ratio_and_keeps_the_first_figure():
    blind = Variant("lie", file_statistics="off")
    first = {ADAPTIVE: 1.0, STATIC: 1.0, Variant("lie"): 1.1, blind: 1.4}
    runs = [Run("q", variant, "right", seconds) for variant, seconds in first.items()]
    results = Results({"lies": ["lie"], "parts": ["regret"], "repeats": 1}, runs)
    assert results.doubtful("q") == [ADAPTIVE, STATIC, blind]
    results.runs += [Run("q", blind, "right", 1.8)] * 2
    assert str(max(results.regrets("q", "on"))) == "1.80"
    assert str(max(results.before_closer_look().regrets("q", "on"))) == "1.40"


def test_every_part_runs(tmp_path):
    def bench(*arguments) -> str:
        command = [sys.executable, "-m", "benchmarks", *arguments]
        return subprocess.check_output(command, cwd=paths.ROOT, text=True)

    json, svg = tmp_path / "runs.json", tmp_path / "regret.svg"
    little = ["--scale", "0.1", "--queries", "03", "--repeats", "1", "--lies", "inverted"]
    ours = [part for part in PARTS if not part.startswith("spark")]
    printed = bench("tpch", *little, "--parts", *ours, "--json", json)
    assert "pivotwell answers: 12 right" in printed
    assert "baseline answers: 1 right" in printed
    assert bench("--show", json, "--plot", svg) == printed
    assert "<svg" in svg.read_text()


def test_medians_keep_the_regret_and_its_lower_bounds(tmp_path):
    runs = [
        *(Run("q", Variant(), "right", seconds) for seconds in (0.4, 0.5, 9)),
        Run("q", Variant(adaptive="off"), "right", 1),
        Run("q", Variant("lie", adaptive="off"), "timed out", 5),
    ]
    path = tmp_path / "tpch-0.1-static.csv"
    medians.save(Results({}, runs), path)
    assert [str(ratio) for ratio in medians.load(path).regrets("q", "off")] == [">=10.00"]


@pytest.mark.parametrize("exponent", [0.7, 1.0, 1.1])
def test_parameters_are_as_skewed_as_the_mix_says(exponent):
    rng, draws = Random(1), 50_000
    counts = Counter(zipf(rng, 20, exponent) for _ in range(draws))
    total = sum(n**-exponent for n in range(1, 21))
    for n in range(1, 21):
        assert counts[n] / draws == pytest.approx(n**-exponent / total, abs=0.006)


def test_eleven_errors_in_a_thousand_make_the_p99_infinite():
    assert percentile([1.0] * 990 + [math.inf] * 10, 99) == 1
    assert percentile([1.0] * 989 + [math.inf] * 11, 99) == math.inf


def test_the_peak_hour_plays_every_scenario():
    little = ["--scale", "0.1", "--queries", "100", "--seconds", "1", "--workers", "3"]
    command = [sys.executable, "-m", "benchmarks.load", *little]
    printed = subprocess.check_output(command, cwd=paths.ROOT, text=True)
    played = re.findall(r"^(\w+): \d+ queries", printed, re.MULTILINE)
    assert played == ["capacity", "steady", "kill", "pause", "overload"]
    assert "ERRORS" not in printed
