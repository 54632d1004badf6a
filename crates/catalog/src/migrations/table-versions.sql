-- See manifests/versions.rs. Times are in microseconds.

-- A table as it was until one commit changed it.
CREATE TABLE table_versions (
    table_id   BIGINT NOT NULL,
    ended      BIGINT NOT NULL, -- the revision of that commit
    valid_from BIGINT NOT NULL,
    valid_to   BIGINT NOT NULL,
    next_row   BIGINT NOT NULL, -- its rows have lower numbers
    net_rows   BIGINT NOT NULL, -- how many the commit added, less those that it deleted
    deleted    BYTEA,           -- the rows that the commit deleted
    definition BYTEA,           -- NULL unless the commit altered, dropped or replaced the table
    PRIMARY KEY (table_id, ended)
);

CREATE INDEX table_versions_by_time ON table_versions (table_id, valid_to);

-- When its present version began. NULL until the first coordinator of this layout has seen it.
ALTER TABLE stored_tables ADD COLUMN valid_from BIGINT;
-- NULL stands for the cluster's default.
ALTER TABLE stored_tables ADD COLUMN retention BIGINT;
-- The `ended` and the `valid_to` of its oldest row in `table_versions`.
ALTER TABLE stored_tables ADD COLUMN oldest_ended BIGINT;
ALTER TABLE stored_tables ADD COLUMN oldest_valid_to BIGINT;
-- Its id in the directory and its owner, when it last changed.
ALTER TABLE stored_tables ADD COLUMN relation BIGINT;
ALTER TABLE stored_tables ADD COLUMN owner BIGINT;
-- What the directory had of a table that can be brought back, as JSON.
ALTER TABLE stored_tables ADD COLUMN former_entry TEXT;

-- That of the table's layout, when the file was written, or an earlier one.
ALTER TABLE stored_files ADD COLUMN layout_version BIGINT NOT NULL DEFAULT 0;
-- It has been replaced, and earlier versions of its table cannot be read from the files that followed it.
ALTER TABLE stored_files ADD COLUMN is_history BIGINT NOT NULL DEFAULT 0;
