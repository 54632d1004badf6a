-- A revision is a value of the counter `storage`.

-- A row outlives its table, until no query can be reading the files.
CREATE TABLE stored_tables (
    id       BIGINT PRIMARY KEY, -- as in `tables`
    copies   BIGINT NOT NULL,
    rules    BYTEA NOT NULL,     -- NOT NULL and DEFAULT, for each column
    changed  BIGINT NOT NULL,    -- the revision that last touched it or its files
    purged   BIGINT NOT NULL,    -- the revision that last deleted rows of its files
    dropped  BIGINT              -- the revision at which it was seen to be gone
);

CREATE TABLE stored_files (
    id          TEXT PRIMARY KEY,
    table_id    BIGINT NOT NULL,
    added       BIGINT NOT NULL, -- a revision
    ordinal     BIGINT NOT NULL, -- among the files that were added with it
    changed     BIGINT NOT NULL, -- a revision
    replaced    BIGINT,          -- the revision since which another file has its rows
    holders     BYTEA NOT NULL,
    description BYTEA NOT NULL
);

CREATE INDEX stored_files_by_change ON stored_files (table_id, changed);

CREATE TABLE disks (
    id       BIGINT PRIMARY KEY,
    name     TEXT NOT NULL,
    address  TEXT NOT NULL,
    retiring BIGINT NOT NULL
);

-- One row for each run of each coordinator, kept for good.
CREATE TABLE epochs (
    id        BIGINT PRIMARY KEY,
    committed BIGINT NOT NULL, -- the revision of its last commit, or 0
    heard_at  BIGINT NOT NULL,
    closed    BIGINT NOT NULL,
    doubted   BIGINT NOT NULL, -- it went on after the backup that this catalog was restored from
    activity  BYTEA NOT NULL
);
