"""The scenarios in which every client goes through a gateway, and almost no error is excused."""

from tests.promises import clients
from tests.promises.excuses import Failure

FAULTS = ["kill_coordinator"] * 3 + ["term_coordinator", "isolate_coordinator", "cut_from_workers"]
BRIEF = [0.05, 0.5, 0.8, 1.2]
#: As in `__main__.SCENARIOS`.
SCENARIOS = {
    "gateway": (2, "sqlite", [2, 3], [([*FAULTS, "pause_coordinator"], [*BRIEF, 2, 5, 12, 30])]),
    "gateway_storm": (2, "postgres", [2, 3], [(FAULTS[:4], BRIEF)] * 2),
    "gateway_alone": (1, "sqlite", [2, 3], [(FAULTS[:4], BRIEF)]),
}


class Client(clients.Client):
    """Speaks only PostgreSQL's protocol."""

    READ_DOORS = ("stream", "stream", "cursor", "cursor", "copy")
    WRITE_DOORS = ("postgres",)


class GatewayFailure(Failure):
    def lost_its_coordinator(self) -> bool:
        return False

    def excuse(self) -> str | None:
        return self._key() or self._own() or (self._move() if self.faults else None)

    def _move(self) -> str | None:
        if "connected" not in self.it and self.state is None:
            return "its login was under way"
        if self.state == "40001" and self.it.get("sql", "").startswith("BEGIN"):
            return "an explicit transaction lost its changes"
        if self.state == "08007" and self.it["door"] == "export":
            return "an export was being published"
        return None
