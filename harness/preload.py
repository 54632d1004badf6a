"""Faults that are put into a node by replacing a function of the C library."""

import subprocess
from pathlib import Path


def preloading(source: Path, folder: Path) -> dict[str, str]:
    """Compiles `source` into `folder`, and returns the environment that preloads it."""
    library = folder / f"{source.stem}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O0", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library)}
