-- The file's deleted rows, and where compaction has moved the others. NULL if there is neither.
-- From now on `stored_tables.appended` is also raised when rows are deleted.
ALTER TABLE stored_files ADD COLUMN deletions BYTEA;
