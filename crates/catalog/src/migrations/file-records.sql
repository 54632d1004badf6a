-- `file_records.rs` converts the values of these two columns.
ALTER TABLE stored_tables RENAME COLUMN rules TO layout;
ALTER TABLE stored_files RENAME COLUMN description TO record;

-- The number that the table's next row gets.
ALTER TABLE stored_tables ADD COLUMN next_row BIGINT NOT NULL DEFAULT 0;

-- What has changed about the file since its commit. NULL if nothing has.
ALTER TABLE stored_files ADD COLUMN amendments BYTEA;

-- The latest deletions from `stored_files`, for those who catch up. From now on `stored_tables.purged`
-- is the last revision that deleted rows which are not named here.
CREATE TABLE purges (
    table_id BIGINT NOT NULL,
    revision BIGINT NOT NULL,
    files    BYTEA NOT NULL,
    PRIMARY KEY (table_id, revision)
);
