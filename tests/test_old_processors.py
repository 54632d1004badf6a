"""The program is built for x86-64-v3, and says so on an older processor, which QEMU plays."""

import os
import platform
import subprocess

import pytest

from harness import paths

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or "RUSTFLAGS" in os.environ,
    reason="the program is not built for x86-64-v3",
)


def version_on(processor: str) -> subprocess.CompletedProcess:
    command = ["qemu-x86_64", "-cpu", processor, paths.PROGRAM, "--version"]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("processor", ["qemu64", "Nehalem", "IvyBridge"])
def test_an_older_processor_is_told_how_to_build(processor):
    ran = version_on(processor)
    assert ran.returncode == 1, ran.stderr
    assert "needs a processor with AVX2" in ran.stderr and "target-cpu=x86-64" in ran.stderr


def test_the_oldest_processor_with_avx2_is_let_through():
    ran = version_on("Haswell")
    assert (ran.returncode, ran.stdout.split()[0]) == (0, "pivotwell"), ran.stderr
