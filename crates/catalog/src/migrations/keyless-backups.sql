-- The other counter goes with the next backup, and this one stays.
INSERT INTO counters SELECT 'had keyless backups', 1 FROM counters WHERE name = 'backups lack the key';
