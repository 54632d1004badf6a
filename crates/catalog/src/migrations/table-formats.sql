-- How the rows lie in the files. NULL for a plain folder of Parquet files.
ALTER TABLE tables ADD COLUMN format BYTEA;
