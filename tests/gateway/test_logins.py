"""The rules for logins follow the real client, and are checked again at each resume."""

import contextlib
import socket

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from tests.gateway.conftest import connect, gateway_to, host_of
from tests.test_coordinators import column
from tests.test_logins import ADMIN, keys, pivotwell

__all__ = ["keys"]

AS_ADMIN = {"user": ADMIN[0], "password": ADMIN[1]}


def tls_flags(folder) -> list:
    return ["--tls-certificate", folder / "server.crt", "--tls-key", folder / "server.key"]


@pytest.fixture
def guarded(tmp_path, keys):
    flags = [*tls_flags(keys), "--admin-password-file", keys / "password"]
    with Cluster(tmp_path / "cluster", workers=2, coordinators=2, gateways=1, flags=flags) as it:
        yield it


def test_a_login_moves_until_its_password_changes(guarded):
    address = guarded.addresses["gateway"]
    with connect(address, **AS_ADMIN, channel_binding="require") as admin:
        admin.execute("CREATE USER bob PASSWORD 'b'")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            connect(address, user="bob", password="wrong")
        with contextlib.closing(connect(address, user="bob", password="b")) as bob:
            guarded.restart(host_of(guarded, bob))
            assert column(bob, "SELECT current_user") == ["bob"]
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                bob.execute("CREATE USER eve PASSWORD 'e'")
            admin.execute("ALTER USER bob PASSWORD 'c'")
            guarded.restart(host_of(guarded, bob))
            with pytest.raises(psycopg.OperationalError, match="the login is not valid any more"):
                bob.execute("SELECT 1")


def test_a_cancel_over_tls_is_no_error(guarded):
    with connect(guarded.addresses["gateway"], **AS_ADMIN, sslmode="require") as admin:
        admin.cancel_safe()
        assert column(admin, "SELECT 1") == [1]


def test_a_login_is_bound_only_to_the_coordinators_own_certificate(guarded, keys, tmp_path):
    own = tmp_path / "own"
    assert pivotwell("certificates", "--dir", own, "--host", "127.0.0.1").returncode == 0
    flags = [*tls_flags(own), "--tls-ca", keys / "root.crt"]
    with gateway_to(guarded.coordinator.doors["sql"], tmp_path, *flags) as address:
        with connect(address, **AS_ADMIN, sslmode="require") as admin:
            assert column(admin, "SELECT count(*) FROM generate_series(1, 10)") == [10]
        with pytest.raises(psycopg.OperationalError, match="channel binding"):
            connect(address, **AS_ADMIN, channel_binding="require")


def test_a_session_from_before_the_first_user_is_not_resumed_after(pair, client):
    client.execute("CREATE USER ada SUPERUSER PASSWORD 'a'")
    host_of(pair, client).kill()
    with pytest.raises(psycopg.OperationalError, match="the login is not valid any more"):
        wait_until(lambda: not column(client, "SELECT 1"), "the end")


@pytest.mark.parametrize(
    "message", [b"~\0\0\0\x06\0\x05", b"Q\0\0\0\x01", b"Q\x7f\0\0\0", b"?\0\0\0\4"]
)
def test_a_malformed_message_ends_only_its_own_connection(pair, client, message):
    host, port = pair.addresses["gateway"].split(":")
    with socket.create_connection((host, int(port))) as raw, raw.makefile("rb") as replies:
        startup = b"\0\3\0\0user\0ada\0database\0pivotwell\0\0"
        raw.sendall((len(startup) + 4).to_bytes(4) + startup + message)
        assert b"C08P01" in replies.read()
    assert column(client, "SELECT 1") == [1]
