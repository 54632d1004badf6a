import pytest

#: An open bug may be a hang, which should not hold up the run for the usual ten minutes.
_KNOWN_ISSUE_SECONDS = 180


def pytest_itemcollected(item: pytest.Item) -> None:
    if item.get_closest_marker("xfail") and not item.get_closest_marker("long"):
        item.add_marker(pytest.mark.timeout(_KNOWN_ISSUE_SECONDS))
