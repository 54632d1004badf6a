-- A music service, for DuckDB to make. It shares nothing with the freight data or TPC's: keys are
-- sparse, textual or composite, and relations are many to many. The macros are in ../macros.ddl.
CREATE MACRO user_key(n) AS n * 7919 + 1000003;
CREATE MACRO email(n) AS 'listener.' || n || '@example.org';
CREATE MACRO isrc(n) AS 'QZ' || lpad((n * 31)::VARCHAR, 10, '0');

CREATE TABLE countries AS SELECT country(i) AS country, 'zone ' || i % 7 AS zone FROM range(120) t(i);
CREATE TABLE cities AS
SELECT i AS city_id, country(leaning(i, 1, 120)) AS country, 9000000 // (i + 1) AS people
FROM range(8000) t(i);
CREATE TABLE days AS
SELECT i AS day_id, DATE '1950-01-01' + i::INT AS day, year(day) AS year, month(day) AS month,
       i // 7 AS week, isodow(day) AS weekday
FROM range(55000) t(i);
CREATE TABLE genres AS SELECT i AS genre_id, 'family ' || i // 20 AS family FROM range(400) t(i);
CREATE TABLE labels AS
SELECT i AS label_id, i < 4 AS is_major, country(leaning(i, 2, 120)) AS country FROM range(3000) t(i);
CREATE TABLE users AS
SELECT user_key(i) AS user_id, email(i) AS email, zipf(i, 3, 8000) AS city_id,
       CASE WHEN i < size(2000) THEN 'venue' WHEN unit(i, 4) < 0.3 THEN 'paid' ELSE 'free' END AS plan,
       1950 + even(i, 5, 60) AS born,
       CASE WHEN unit(i, 6) < 0.1 THEN user_key(zipf(i, 7, size(200000))) END AS referrer_id
FROM range(size(200000)) t(i);
CREATE TABLE artists AS
SELECT i AS artist_id, 'artist ' || md5(i::VARCHAR) AS name, zipf(i, 8, 3000) AS label_id,
       i < size(50) AS is_star, zipf(i, 9, 8000) AS city_id
FROM range(size(10000)) t(i);
CREATE TABLE albums AS
SELECT i AS album_id, i // 4 AS artist_id, 1960 + 65 - leaning(i, 10, 65) AS released
FROM range(size(40000)) t(i);
CREATE TABLE tracks AS
SELECT i AS track_id, isrc(i) AS isrc, i // 6 AS album_id, 60 + even(i, 11, 400) AS seconds,
       'track ' || md5(i::VARCHAR) AS title, unit(i, 12) < 0.1 AS is_explicit
FROM range(size(240000)) t(i);
CREATE TABLE track_genres AS
SELECT DISTINCT even(i, 13, size(240000)) AS track_id, zipf(i, 14, 400) AS genre_id
FROM range(size(500000)) t(i) ORDER BY ALL;
CREATE TABLE plays AS
SELECT i AS play_id, user_key(leaning(i, 15, size(200000))) AS user_id,
       zipf(i, 16, size(240000)) AS track_id, 26663 + i * 730 // size(2000000) AS day_id,
       country(leaning(i, 17, 120)) AS country, even(i, 18, 300) AS heard,
       ['phone', 'desk', 'speaker', 'car', 'watch'][1 + leaning(i, 19, 5)] AS device
FROM range(size(2000000)) t(i);
CREATE TABLE old_plays AS
SELECT -i AS play_id, user_key(leaning(i, 20, size(100000))) AS user_id,
       leaning(i, 21, size(240000)) AS track_id, 25933 + even(i, 22, 730) AS day_id,
       country(leaning(i, 23, 120)) AS country, even(i, 24, 300) AS heard, 'desk' AS device
FROM range(size(700000)) t(i);
CREATE TABLE follows AS
SELECT DISTINCT user_key(even(i, 25, size(200000))) AS user_id, zipf(i, 26, size(10000)) AS artist_id
FROM range(size(700000)) t(i) ORDER BY ALL;
CREATE TABLE friends AS
SELECT DISTINCT user_key(i // 3) AS user_id,
       user_key((i // 3 + even(i, 27, 41) - 20 + size(200000)) % size(200000)) AS friend_id
FROM range(size(600000)) t(i) ORDER BY hash(user_id, friend_id);
CREATE TABLE playlists AS
SELECT i AS playlist_id, user_key(leaning(i, 28, size(200000))) AS owner_id,
       unit(i, 29) < 0.02 AS is_public
FROM range(size(80000)) t(i);
CREATE TABLE entries AS
SELECT i // 10 AS playlist_id, i % 10 AS position, leaning(i, 30, size(240000)) AS track_id
FROM range(size(800000)) t(i);
CREATE TABLE royalties AS
SELECT isrc(i // 3) AS isrc, country(i % 3) AS country, (even(i, 31, 900) / 100)::DECIMAL(9, 2) AS rate
FROM range(size(600000)) t(i);
CREATE TABLE tickets AS
SELECT i AS ticket_id, upper(email(leaning(i, 32, size(200000)))) AS sender,
       CASE WHEN unit(i, 33) < 0.2 THEN isrc(zipf(i, 34, size(240000))) END AS isrc,
       ['billing', 'bug', 'rights', 'abuse'][1 + leaning(i, 35, 4)] AS topic,
       repeat(md5(i::VARCHAR), 1 + zipf(i, 36, 12)) AS body
FROM range(size(40000)) t(i);
