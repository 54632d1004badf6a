-- Small tables whose keys repeat, some of them often. All have NULLs, and keys that match nothing.

CREATE MACRO skewed(i, salt, n) AS
CASE WHEN (i + salt) % 41 <> 0 THEN floor(n * ((hash(i * 1009 + salt) % 1000) / 1000) ** 2)::bigint END;
CREATE MACRO edges(rows, n) AS TABLE
SELECT
    i AS id,
    skewed(i, rows, n) AS a,
    skewed(i, rows + 1, n) AS b,
    'a key that is too long to be inlined ' || skewed(i, rows + 2, n) AS s,
    (skewed(i, rows + 3, n) / 2)::double * if(i % 2 = 0, 1, -1) AS f
FROM range(rows) t(i);

CREATE TABLE wide AS FROM edges(9000, 50);
CREATE TABLE hub AS FROM edges(200, 40);
CREATE TABLE few AS FROM edges(90, 20);
CREATE TABLE single AS SELECT id, id AS a, 44 - id AS b, s, f FROM edges(45, 60);
