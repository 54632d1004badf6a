-- The revision at which the disk was last found restarted, replaced, away or unreadable.
ALTER TABLE disks ADD COLUMN changed BIGINT NOT NULL DEFAULT 0;

-- It outlives the table's row in `tables`.
ALTER TABLE stored_tables ADD COLUMN name TEXT NOT NULL DEFAULT '';
UPDATE stored_tables
SET name = coalesce((SELECT name FROM tables WHERE tables.id = stored_tables.id), '');

-- The epoch that the coordinator's writes belong to. It stays open while the lease is renewed.
ALTER TABLE coordinators ADD COLUMN epoch BIGINT NOT NULL DEFAULT 0;

-- The backups whose files are kept. Each has a revision from the one to the other.
CREATE TABLE backups (
    earliest BIGINT NOT NULL,
    latest   BIGINT -- NULL while it is being made
);

INSERT INTO backups
SELECT coalesce((SELECT value FROM counters WHERE name = 'storage kept from'), 0), value
FROM counters WHERE name = 'storage kept until' AND value >= 0;
DELETE FROM counters WHERE name IN ('storage kept from', 'storage kept until');
