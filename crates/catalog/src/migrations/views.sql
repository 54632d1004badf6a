CREATE TABLE views (
    name       TEXT PRIMARY KEY,
    owner      TEXT NOT NULL,
    definition TEXT NOT NULL,
    query      TEXT NOT NULL,
    schema     BYTEA NOT NULL -- an Arrow IPC stream with no rows
);
