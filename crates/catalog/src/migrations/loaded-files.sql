-- The files that COPY has loaded into each stored table. See loaded_files.rs.
CREATE TABLE loaded_files (
    table_id BIGINT NOT NULL,
    digest   TEXT NOT NULL,   -- of the location, which may be too long for an index
    location TEXT NOT NULL,
    version  TEXT NOT NULL,
    revision BIGINT NOT NULL, -- of the commit that first loaded it
    changed  BIGINT NOT NULL, -- of the commit that wrote this row
    PRIMARY KEY (table_id, digest)
);
