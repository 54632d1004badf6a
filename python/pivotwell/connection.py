"""A connection whose answers are Arrow tables. It speaks Flight SQL, through ADBC."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import adbc_driver_flightsql.dbapi
import pyarrow
from adbc_driver_flightsql import DatabaseOptions
from adbc_driver_manager import dbapi

from .local_cluster import Cluster, ClusterError, addresses_in, running


class Connection:
    """One session. Each statement commits by itself, unless `BEGIN` has opened a transaction."""

    def __init__(self, adbc: dbapi.Connection) -> None:
        #: The DB-API connection underneath, for `pandas.read_sql` and `polars.read_database`.
        self.adbc = adbc

    def sql(self, statement: str, parameters: Sequence[object] | None = None) -> pyarrow.Table:
        """Runs a statement, and returns its whole answer. Parameters are written `$1` or `?`."""
        with self.stream(statement, parameters) as batches:
            return batches.read_all()

    @contextlib.contextmanager
    def stream(
        self, statement: str, parameters: Sequence[object] | None = None
    ) -> Iterator[pyarrow.RecordBatchReader]:
        """The same a batch at a time, for a large answer. Leaving the block cancels the rest."""
        with self.adbc.cursor() as cursor:
            cursor.execute(statement, parameters)
            yield cursor.fetch_record_batch()

    def close(self) -> None:
        self.adbc.close()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(
    cluster: Cluster | str | os.PathLike[str] | None = None,
    *,
    user: str | None = None,
    password: str = "",
    root_certificate: str | os.PathLike[str] | None = None,
) -> Connection:
    """Connects to a `Cluster`, to the folder of a local one, or to `grpc+tls://HOST:5434`.

    By default it is the cluster that `pivotwell.cluster()` started last. `root_certificate` is the
    file of an authority that the system does not know.
    """
    options = {} if user is None else {"username": user, "password": password}
    if root_certificate is not None:
        options[DatabaseOptions.TLS_ROOT_CERTS.value] = Path(root_certificate).read_text()
    adbc = adbc_driver_flightsql.dbapi.connect(_url(cluster), db_kwargs=options, autocommit=True)
    return Connection(adbc)


def _url(cluster: Cluster | str | os.PathLike[str] | None) -> str:
    if cluster is None:
        if not running:
            raise ClusterError("name a cluster to connect to, or call pivotwell.cluster() first")
        cluster = running[-1]
    if isinstance(cluster, str) and "://" in cluster:
        return cluster
    folder = cluster.dir if isinstance(cluster, Cluster) else Path(cluster).expanduser()
    return f"grpc://{addresses_in(folder)['flight']}"
