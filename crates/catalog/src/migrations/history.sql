CREATE TABLE queries (
    query_id         BIGINT PRIMARY KEY,
    application_name TEXT NOT NULL,
    user_name        TEXT NOT NULL,
    state            TEXT NOT NULL,
    submitted_at     BIGINT NOT NULL,
    finished_at      BIGINT,
    plan_version     BIGINT NOT NULL DEFAULT 1,
    rows_streamed    BIGINT NOT NULL DEFAULT 0,
    bytes_shuffled   BIGINT NOT NULL DEFAULT 0,
    bytes_broadcast  BIGINT NOT NULL DEFAULT 0,
    bytes_spilled    BIGINT NOT NULL DEFAULT 0,
    attempts_retried BIGINT NOT NULL DEFAULT 0,
    error            TEXT,
    sqlstate         TEXT,
    sql              TEXT NOT NULL
);

-- Keeps a restart from reading the whole history.
CREATE INDEX unfinished_queries ON queries (query_id) WHERE finished_at IS NULL;

CREATE TABLE adaptations (
    query_id         BIGINT NOT NULL,
    position         BIGINT NOT NULL,
    plan_version     BIGINT NOT NULL,
    occurred_at      BIGINT NOT NULL,
    kind             TEXT NOT NULL,
    join_id          BIGINT,
    from_strategy    TEXT,
    to_strategy      TEXT,
    reason           TEXT NOT NULL,
    estimated_rows   BIGINT,
    observed_rows    BIGINT NOT NULL,
    estimated_bytes  BIGINT,
    observed_bytes   BIGINT NOT NULL,
    slices_kept      BIGINT NOT NULL,
    slices_remaining BIGINT NOT NULL,
    rows_streamed    BIGINT NOT NULL,
    PRIMARY KEY (query_id, position)
);
