-- Floats of very different magnitudes, whose plain sum depends on the order of the rows.

CREATE TABLE readings AS
SELECT
    i AS id,
    i % 5000 AS sensor,
    ((hash(i) % 2000001)::double - 1000000) * pow(10, (hash(-i) % 25)::integer - 15) AS value
FROM range(300000) AS t(i);

CREATE TABLE sensors AS SELECT i AS sensor, i % 7 AS site FROM range(5000) AS t(i);
