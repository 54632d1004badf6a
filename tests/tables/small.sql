-- A few rows with NULLs, duplicates and keys that match nothing. DuckDB runs this script.

CREATE TABLE a (id integer, k integer, v integer, s varchar);
INSERT INTO a VALUES
    (1, 1, 10, 'ant'), (2, 1, 10, 'ant'), (3, 1, 20, 'bee'), (4, 2, NULL, 'cat'),
    (5, 2, 30, NULL), (6, 3, -5, ''), (7, 4, 0, 'Dog'), (8, NULL, 10, 'ant'),
    (9, NULL, NULL, NULL), (10, 7, 70, 'a string longer than twelve bytes');

CREATE TABLE b (id integer, k integer, v integer, s varchar);
INSERT INTO b VALUES
    (1, 1, 10, 'ant'), (2, 1, NULL, 'bee'), (3, 2, 30, NULL), (4, 2, 30, NULL),
    (5, 3, 15, 'eel'), (6, 5, 50, 'cat'), (7, NULL, 10, 'ant'), (8, NULL, NULL, NULL),
    (9, 7, 7, 'a string longer than twelve bytes');

-- No NULLs here, and a wider key.
CREATE TABLE c (id integer, k bigint, v integer, s varchar);
INSERT INTO c VALUES
    (1, 1, 10, 'ant'), (2, 2, 20, 'bee'), (3, 2, 20, 'bee'), (4, 4, 40, 'fox'), (5, 6, 60, 'gnu');

CREATE TABLE nothing (id integer, k integer, v integer, s varchar);

CREATE TABLE types (
    id integer, flag boolean, small smallint, big bigint, single real, dbl double,
    price decimal(12, 2), label varchar, day date, moment timestamp, instant timestamptz,
    raw blob, tags integer[]
);
INSERT INTO types VALUES
    (1, true, 1, 1, 1.5, 0.1, 19.99, 'Hamburg', '2024-02-29', '2024-02-29 12:30:45.123456',
        '2024-02-29 12:30:45+00', '\x00\x01', [1, 2, 3]),
    (2, false, -32768, 9007199254740993, -0.25, 1e100, -0.01, 'São Paulo', '1969-12-31',
        '1969-12-31 23:59:59', '2000-01-01 00:00:00+00', '', []),
    (3, true, 1, -7, 1.5, -2.5, 19.99, 'it''s, "quoted"', '2024-02-29', '2024-12-31 00:00:00',
        '2024-12-31 23:00:00+00', 'abc', [NULL, 5]),
    (4, false, 0, 0, 0, 0, 0, '', '2000-01-01', '2000-01-01 00:00:00',
        '2000-01-01 00:00:00+00', 'abc', [7]),
    (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);

-- NaN and zero with either sign, and the edges of narrow types.
CREATE TABLE edges (id integer, x double, tiny tinyint, millis timestamp_ms, clock time);
INSERT INTO edges VALUES
    (1, 'nan', 127, '2024-01-01 00:00:00', '08:00'),
    (2, -('nan'::double), 125, '2024-01-01 00:00:00.001', '08:00'),
    (3, 0, -128, '2023-12-31 23:59:59.999', '23:00'),
    (4, -(0::double), -127, '2024-01-01 00:00:00', '00:00'),
    (5, 'inf', 0, '2024-01-02 00:00:00', '12:00'),
    (6, -2, 1, '1969-12-31 23:59:59.999', '12:00'),
    (7, NULL, NULL, NULL, NULL);
