-- A sample is large, and each insert changes the rest of its table's statistics. So it has a row of its own.
CREATE TABLE table_samples (
    table_id BIGINT PRIMARY KEY,
    -- The counter `tables`, as of this row's last change.
    version  BIGINT NOT NULL,
    sample   BYTEA NOT NULL -- an Arrow IPC stream
);
