"""The manual's links lead somewhere, and the names that it gives are the program's.

`lake/test_manual_examples.py` and `test_tutorial.py` run its examples.
"""

import re
import subprocess
from pathlib import Path

from harness import paths

MANUAL = [paths.ROOT / "README.md", *sorted((paths.ROOT / "docs").glob("*.md"))]
#: These also name the flags of benchmarks, and errors of other programs.
NOT_ONLY_THE_PROGRAM = {"scale.md", "known-issues.md", "tour.md"}
#: Of cargo, systemctl, journalctl, docker and aws.
OTHERS_FLAGS = """
    --release --locked --git --now --unit --output --tag --network --stop-timeout --env --volume
    --profile
"""
FLAG = r"(?<![\w-])--[a-z][a-z-]*"


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.S)


def anchors(page: Path) -> set[str]:
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def named(pattern: str) -> set[str]:
    pages = [it for it in MANUAL if it.name not in NOT_ONLY_THE_PROGRAM]
    return {name for page in pages for name in re.findall(pattern, page.read_text())}


def test_links_from_and_into_the_manual_lead_somewhere():
    others = ["*.md", "journal/**/*.md", "tests/**/*.md", "benchmarks/*.md"]
    broken = []
    for page in {*MANUAL, *(it for pattern in others for it in paths.ROOT.glob(pattern))}:
        for path, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", prose(page)):
            target = (page.parent / path).resolve() if path else page
            if page not in MANUAL and not target.is_relative_to(paths.ROOT / "docs"):
                continue
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(paths.ROOT)}: {path}#{anchor}")
    assert sorted(broken) == []


def test_the_index_lists_every_page():
    index = paths.ROOT / "docs" / "README.md"
    listed = set(re.findall(r"\]\(([\w-]+\.md)\)", index.read_text()))
    assert {it.name for it in MANUAL} - listed == {index.name}


def test_its_flags_exist():
    def help_of(*command: str) -> str:
        return subprocess.check_output([paths.PROGRAM, "help", *command], text=True)

    commands = re.findall(r"^  (\w+) ", help_of(), re.M)
    helps = "".join(help_of(it) for it in commands)
    assert named(FLAG) - set(re.findall(FLAG, helps + OTHERS_FLAGS)) == set()


def test_its_error_codes_exist():
    source = (paths.ROOT / "crates/protocol/src/error.rs").read_text()
    codes = named(r"`(\d\w{4}|XX\d{3})`")
    assert len(codes) > 20 and codes - set(re.findall(r'b"(\w{5})"', source)) == set()
