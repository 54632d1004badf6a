"""Where the program and the generated data are. Both can be moved through the environment."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
PROGRAM = Path(os.environ.get("PIVOTWELL", TARGET / "release" / "pivotwell")).resolve()
DATA = Path(os.environ.get("PIVOTWELL_DATA", TARGET / "data")).resolve()
