"""The test bed's charge for traffic, on which the figures of `benchmarks.recovery` rest."""

import pytest

from harness.network_cost import Account, Tariff

TARIFF = Tariff(nanoseconds_a_byte=10, doubling_peers=100)
MEGABYTE = 1_000_000


@pytest.mark.parametrize("peers, part", [(0, 0.1), (50, 0.15), (100, 0.2)])
def test_a_byte_costs_more_with_more_peers(peers, part):
    assert Account(TARIFF).settle(MEGABYTE, peers, allowance=0.1) == pytest.approx(part)


def test_peers_of_long_ago_cost_nothing():
    account = Account(TARIFF)
    for _ in range(20):
        account.settle(0, 100, allowance=0.1)
    assert account.settle(MEGABYTE, 100, allowance=0.1) == pytest.approx(0.1)


def test_a_debt_is_paid_in_full_and_never_with_the_whole_share():
    account = Account(TARIFF)
    parts = [account.settle(20 * MEGABYTE, 0, allowance=0.1) for _ in range(4)]
    assert parts == pytest.approx([0.7, 0.7, 0.6, 0])


def test_a_worker_with_no_cap_runs_up_no_debt():
    account = Account(TARIFF)
    assert [account.settle(20 * MEGABYTE, 0, allowance) for allowance in (0, 0.1)] == [0, 0]
