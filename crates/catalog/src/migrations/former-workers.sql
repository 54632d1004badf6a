-- The workers whose disks the catalog has last forgotten. They may return, and can still be retired.
CREATE TABLE former_workers (
    name      TEXT PRIMARY KEY,
    forgotten BIGINT NOT NULL
);
