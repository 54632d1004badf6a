-- Times are microseconds since 1970, in UTC.

CREATE TABLE tables (
    id          INTEGER PRIMARY KEY AUTOINCREMENT,
    name        TEXT NOT NULL UNIQUE,
    location    TEXT NOT NULL,
    schema      BLOB NOT NULL, -- an Arrow IPC stream with no rows
    declared    INTEGER NOT NULL,
    statistics  BLOB NOT NULL,
    analyzed_at INTEGER
) STRICT;

-- One row: every query id below it may have been given out.
CREATE TABLE query_ids (reserved_below INTEGER NOT NULL) STRICT;
INSERT INTO query_ids VALUES (1);

CREATE TABLE queries (
    query_id         INTEGER PRIMARY KEY,
    application_name TEXT NOT NULL,
    user_name        TEXT NOT NULL,
    state            TEXT NOT NULL,
    submitted_at     INTEGER NOT NULL,
    finished_at      INTEGER,
    plan_version     INTEGER NOT NULL DEFAULT 1,
    rows_streamed    INTEGER NOT NULL DEFAULT 0,
    bytes_shuffled   INTEGER NOT NULL DEFAULT 0,
    bytes_broadcast  INTEGER NOT NULL DEFAULT 0,
    bytes_spilled    INTEGER NOT NULL DEFAULT 0,
    attempts_retried INTEGER NOT NULL DEFAULT 0,
    error            TEXT,
    sqlstate         TEXT,
    sql              TEXT NOT NULL
) STRICT;

-- Keeps a restart from reading the whole history.
CREATE INDEX unfinished_queries ON queries (query_id) WHERE finished_at IS NULL;

CREATE TABLE adaptations (
    query_id         INTEGER NOT NULL,
    position         INTEGER NOT NULL,
    plan_version     INTEGER NOT NULL,
    occurred_at      INTEGER NOT NULL,
    kind             TEXT NOT NULL,
    join_id          INTEGER,
    from_strategy    TEXT,
    to_strategy      TEXT,
    reason           TEXT NOT NULL,
    estimated_rows   INTEGER,
    observed_rows    INTEGER NOT NULL,
    estimated_bytes  INTEGER,
    observed_bytes   INTEGER NOT NULL,
    slices_kept      INTEGER NOT NULL,
    slices_remaining INTEGER NOT NULL,
    rows_streamed    INTEGER NOT NULL,
    PRIMARY KEY (query_id, position)
) STRICT, WITHOUT ROWID;
