CREATE TABLE tables (
    id          BIGINT PRIMARY KEY,
    -- The counter `tables`, as of this row's last change.
    version     BIGINT NOT NULL,
    name        TEXT NOT NULL UNIQUE,
    location    TEXT NOT NULL,
    schema      BYTEA NOT NULL, -- an Arrow IPC stream with no rows
    declared    BIGINT NOT NULL,
    statistics  BYTEA NOT NULL,
    analyzed_at BIGINT
);
