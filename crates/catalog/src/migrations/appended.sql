-- Of a table with keys: the revision at which rows were last added.
ALTER TABLE stored_tables ADD COLUMN appended BIGINT NOT NULL DEFAULT 0;
