"""Tokens of an identity provider, at every door."""

import base64
import hmac
import json
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pytest
from joserfc.jwk import ECKey
from playwright.sync_api import expect

from harness import oidc, paths
from harness.browser import chromium
from harness.cluster import Cluster, wait_until
from harness.web import ask

ADA = {"email": "ada@acme.com", "groups": ["Analysts", "Choir"]}


@pytest.fixture(scope="module")
def provider() -> Iterator[oidc.Provider]:
    with oidc.Provider() as provider:
        yield provider


@pytest.fixture(scope="module")
def cluster(provider, tmp_path_factory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("sso")
    (folder / "secret").write_text(oidc.SECRET)
    flags = ["--oidc-issuer", provider.url, "--oidc-client-id", oidc.CLIENT]
    flags += ["--oidc-client-secret-file", str(folder / "secret"), "--oidc-audience", "shell"]
    with Cluster(folder / "cluster", workers=2, coordinators=2, gateways=1, flags=flags) as cluster:
        with cluster.connect() as first:
            first.execute("""CREATE USER boss SUPERUSER PASSWORD 'boss';
                CREATE USER "eve@acme.com" PASSWORD 'eve';
                CREATE ROLE analysts; ALTER ROLE analysts SET pivotwell.sso_group = 'Analysts';
                CREATE ROLE payroll; ALTER ROLE payroll SET pivotwell.sso_group = 'HR';
                CREATE TABLE depots AS SELECT 1 AS id; GRANT SELECT ON depots TO analysts;
                CREATE TABLE wages AS SELECT 2 AS id; GRANT SELECT ON wages TO payroll""")
        yield cluster


@pytest.fixture
def boss(cluster) -> Iterator[psycopg.Connection]:
    with cluster.connect(user="boss", password="boss") as boss:
        yield boss


def by_postgres(cluster: Cluster, token: str, sql: str = "SELECT current_user FROM depots"):
    with cluster.connect(user="sso", password=token) as connection:
        return connection.execute(sql).fetchone()


def by_flight(cluster: Cluster, token: str, as_password: bool = False):
    header = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
    options = {"username": "sso", "password": token} if as_password else header
    address = f"grpc://{cluster.coordinators[1].doors['flight']}"
    with adbc.connect(address, options, autocommit=True) as connection, connection.cursor() as it:
        it.execute("SELECT current_user::text FROM depots")
        return it.fetchone()


def test_a_token_opens_every_protocol_at_once(cluster, provider, boss):
    token = provider.token(email="new@acme.com", groups="Analysts", aud=["shell", "other"])
    doors = [by_postgres, by_flight, lambda *both: by_flight(*both, as_password=True)] * 2
    with ThreadPoolExecutor(len(doors)) as threads:
        assert set(threads.map(lambda door: door(cluster, token), doors)) == {("new@acme.com",)}
    admin = "SELECT rolsuper FROM pg_roles WHERE rolname = 'new@acme.com'"
    assert boss.execute(admin).fetchall() == [(False,)]


def encoded(part: object) -> str:
    content = part if isinstance(part, bytes) else json.dumps(part).encode()
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def test_no_expired_forged_or_foreign_token_lets_anybody_in(cluster, provider, boss):
    now, mallory = int(time.time()), {"email": "mallory@acme.com", "groups": ["Analysts"]}
    head, _, signature = provider.token(**ADA).split(".")
    body, own_key = provider.token(**mallory).split(".")[1], oidc.new_key("first")
    symmetric = f"{encoded({'alg': 'HS256', 'kid': 'first'})}.{body}"
    mac = hmac.digest(provider.keys[0].as_pem(private=False), symmetric.encode(), "sha256")
    bad = {
        "expired": provider.token(**mallory, exp=now - 40),
        "endless": provider.token(**mallory, exp=None),
        "end as text": provider.token(**mallory, exp=str(now - 40)),
        "early": provider.token(**mallory, nbf=now + 300),
        "start as text": provider.token(**mallory, nbf=str(now + 300)),
        "other issuer": provider.token(**mallory, iss=f"{provider.url}/other"),
        "no issuer": provider.token(**mallory, iss=None),
        "other audience": provider.token(**mallory, aud="other"),
        "no audience": provider.token(**mallory, aud=None),
        "empty audience": provider.token(**mallory, aud=[]),
        "no subject": provider.token(**mallory, sub=None),
        "unverified": provider.token(**mallory, email_verified=False),
        "own key": provider.token(own_key, **mallory),
        "unknown key": provider.token(oidc.new_key("other", ECKey), **mallory),
        "changed": f"{head}.{body}.{signature}",
        "unsigned": f"{encoded({'alg': 'none'})}.{body}.",
        "public key as secret": f"{symmetric}.{encoded(mac)}",
        "no group": provider.token(email="mallory@acme.com", groups=["analysts", "Choir"]),
        "has a password": provider.token(email="eve@acme.com", groups=["Analysts"]),
        "administrator": provider.token(email="boss", groups=["Analysts"]),
        "a group": provider.token(email="payroll", groups=["Analysts"]),
        "other account": provider.token(**ADA, sub="a later Ada"),
        "nonsense": "ey.a.b",
    }
    assert by_postgres(cluster, provider.token(**ADA)) == (ADA["email"],)
    users, asked = boss.execute("FROM system.users").fetchall(), provider.times_asked_for_keys
    for what, token in bad.items():
        with pytest.raises(psycopg.OperationalError, match="single sign-on failed"):
            pytest.fail(f"{what}: {by_postgres(cluster, token)}")
        with pytest.raises(adbc.Error, match="single sign-on failed"):
            pytest.fail(f"{what}: {by_flight(cluster, token)}")
    assert boss.execute("FROM system.users").fetchall() == users
    assert provider.times_asked_for_keys - asked <= 2 * (time.time() - now) / 2 + 2
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(user=ADA["email"], password=provider.token(**ADA))


def test_roles_follow_groups_and_a_lock_out_holds(cluster, provider, boss):
    def token(*groups: str) -> str:
        return provider.token(email="ben@acme.com", groups=list(groups))

    with cluster.connect(user="sso", password=token("Analysts", "HR")) as earlier:
        assert earlier.execute("SELECT id FROM wages").fetchall() == [(2,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            earlier.execute("""ALTER USER "ben@acme.com" PASSWORD 'my own way in'""")
        by_postgres(cluster, token("Analysts"))
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            earlier.execute("SELECT id FROM wages")
        with pytest.raises(psycopg.OperationalError, match="in no group"):
            by_postgres(cluster, token())
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            earlier.execute("SELECT id FROM depots")
    for change, is_out in [("NOLOGIN", True), ("LOGIN", False), ("PASSWORD NULL", True)]:
        boss.execute(f'ALTER USER "ben@acme.com" {change}')
        if is_out:
            with pytest.raises(psycopg.OperationalError, match="locked out"):
                by_postgres(cluster, token("Analysts"))
        else:
            by_postgres(cluster, token("Analysts"))


def test_a_new_key_is_found(cluster, provider):
    def is_let_in() -> bool:
        try:
            return by_postgres(cluster, provider.token(**ADA)) == (ADA["email"],)
        except psycopg.OperationalError:
            return False

    provider.keys.append(oidc.new_key("second", ECKey))
    try:
        wait_until(is_let_in, "the new key")
    finally:
        provider.keys.pop()


def test_the_shell_shows_a_code_and_waits(cluster, provider):
    provider.visitor = ADA
    flags = ["--oidc-issuer", provider.url, "--oidc-client-id", oidc.CLIENT]
    query = ["--cluster", cluster.folder, "--format", "csv", "-c", "SELECT current_user"]
    outputs = []
    for command in (["sql", "--sso", *query], ["token"]):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([paths.PROGRAM, *command, *flags], **pipes) as shell:
            words = shell.stderr.readline().split()
            urllib.request.urlopen(f"{words[4]}?code={words[-1]}").close()
            outputs.append(shell.communicate()[0].split()[-1])
    assert (outputs[0],) == by_postgres(cluster, outputs[1]) == (ADA["email"],)


def test_the_console_signs_on_only_the_browser_that_asked(cluster, provider):
    address = cluster.coordinators[0].doors["http"]
    # Another site than the provider's, as cookies count.
    origin = f"http://{address}".replace("127.0.0.1", "localhost")
    with chromium() as browser:
        page = browser.new_page()
        for visitor, is_let_in in [(ADA | {"nonce": "of another login"}, False), (ADA, True)]:
            provider.visitor = visitor
            page.goto(origin)
            page.get_by_role("button", name="single sign-on").click()
            shown = ADA["email"] if is_let_in else "not for this login"
            expect(page.locator("body")).to_contain_text(shown, timeout=30_000)
        theirs = browser.new_context().request
        to_provider = theirs.get(f"{origin}/sso/start", max_redirects=0).headers["location"]
        back = theirs.get(to_provider, max_redirects=0).headers["location"]
        assert page.goto(back).status == 401
    assert ask(address, back.removeprefix(origin)).status == 401
