-- Rows whose texts are far wider than their keys. Some letters have no writer, or an unknown one.
CREATE MACRO prose(n, words) AS array_to_string([md5((n * 16 + j)::TEXT) FOR j IN range(words)], ' é ');

CREATE TABLE writers AS
SELECT n AS id, (hash(n) % 90)::INT AS age, prose(n, 14) AS life FROM range(70000) t(n);

CREATE TABLE letters AS
SELECT n AS id, CASE WHEN n % 5 > 0 THEN (hash(n, 1) % 80000)::BIGINT END AS writer,
       (hash(n, 2) % 50000)::INT AS score, md5(n::TEXT) AS code, prose(n, n % 16) AS body,
       CASE WHEN n % 3 > 0 THEN 'note ' || n END AS note, [n, n % 7] AS marks
FROM range(200000) t(n);
