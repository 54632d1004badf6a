"""A program at a terminal: keys go in by a pseudo-terminal, and an emulator keeps the screen."""

import fcntl
import os
import pty
import select
import struct
import subprocess
import termios
import time

import pyte

_PATIENCE_SECONDS = 45


class Terminal:
    def __init__(self, command: list, home, columns: int = 80, lines: int = 50):
        self.screen = pyte.Screen(columns, lines)
        self._stream = pyte.ByteStream(self.screen)
        self._keyboard, device = pty.openpty()
        self.screen.write_process_input = self.type
        fcntl.ioctl(device, termios.TIOCSWINSZ, struct.pack("HHHH", lines, columns, 0, 0))
        self.process = subprocess.Popen(
            ["setsid", "--ctty", *command],
            stdin=device,
            stdout=device,
            stderr=device,
            env={"HOME": str(home), "TERM": "xterm", "LANG": "C.UTF-8", "PATH": os.defpath},
        )
        os.close(device)

    def __enter__(self) -> "Terminal":
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()
        os.close(self._keyboard)

    def type(self, keys: str) -> None:
        os.write(self._keyboard, keys.encode())

    @property
    def echoes(self) -> bool:
        return bool(termios.tcgetattr(self._keyboard)[3] & termios.ECHO)

    @property
    def lines(self) -> list[str]:
        return "\n".join(line.rstrip() for line in self.screen.display).rstrip().split("\n")

    @property
    def text(self) -> str:
        return "\n".join(self.lines)

    def wait(self, condition) -> None:
        """Until the screen shows a text, or its lines satisfy a function."""
        holds = condition if callable(condition) else lambda _: condition in self.text
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while not holds(self.lines):
            assert time.monotonic() < deadline, f"waited for {condition!r} on:\n{self.text}"
            if select.select([self._keyboard], [], [], 0.05)[0]:
                self._stream.feed(os.read(self._keyboard, 1 << 16))

    def wait_for_prompt(self) -> None:
        self.wait(lambda lines: lines[-1] == "pivotwell>")

    def enter(self, entry: str) -> None:
        """Types an entry at the prompt, and waits until the shell has taken its every line."""
        self.wait_for_prompt()
        for number, line in enumerate(entry.split("\n")):
            if number:
                self.wait(lambda lines: lines[-1].strip() == "->")
            self.type(line)
            self.wait(lambda lines, line=line: "".join(lines).endswith(line[-3:]))
            self.type("\r")

    def clear(self) -> None:
        self.wait_for_prompt()
        self.type("\x0c")
        self.wait(lambda lines: lines == ["pivotwell>"])
