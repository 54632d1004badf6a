-- The workers whose disks the catalog has last forgotten. They may return, and can still be retired.
CREATE TABLE former_workers (
    name      TEXT PRIMARY KEY,
    forgotten BIGINT NOT NULL
);

-- Earlier versions let a retired worker come back with a new disk, and left the mark on its old one.
UPDATE disks SET retiring = 0 WHERE name IN (SELECT name FROM disks WHERE retiring = 0);
