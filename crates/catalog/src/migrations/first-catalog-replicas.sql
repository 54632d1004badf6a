-- Before the set was recorded, most of all disks were told of each commit. So they are the first set,
-- but for those that an acceptance has given up, which lie half a leap or more behind.
INSERT INTO catalog_replicas (worker, is_previous)
SELECT DISTINCT name, 0 FROM disks
WHERE retiring = 0
    AND (changed = 0 OR (SELECT value FROM counters WHERE name = 'storage') - changed <= 34359738368);
