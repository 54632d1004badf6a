-- A chain of hotels, most of whose foreign keys are optional. NULL is the commonest key by far,
-- on both sides of some joins, and some columns were filled only for a part of the time.
CREATE MACRO guest_key(n) AS n * 17 + 5;
CREATE MACRO voucher(n) AS upper(token(n, 1)[:12]);

CREATE TABLE stays AS
SELECT i AS stay_id, zipf(i, 2, 8000)::INT AS hotel_id,
       null_for(0.45, i, 3, guest_key(leaning(i, 4, size(500000)))) AS guest_id,
       null_for(0.85, i, 5, zipf(i, 6, size(5000))) AS agent_id,
       null_for(0.9, i, 7, voucher(leaning(i, 8, size(150000)))) AS voucher,
       -- An old system wrote 0 for "no company".
       null_for(0.6, i, 9, CASE WHEN unit(i, 10) < 0.4 THEN 0 ELSE 1 + zipf(i, 11, size(30000)) END) AS company_id,
       null_for(0.8, i, 12, even(i, 13, i)) AS previous_stay_id,
       -- Cards were not recorded at first.
       CASE WHEN i > size(3000000) * 0.6 THEN leaning(i, 14, size(400000)) END AS card_id,
       DATE '2022-01-01' + (i * 1400 // size(3000000))::INT AS arrived_on,
       (1 + zipf(i, 15, 21))::INT AS nights, money(i, 16, 3000) AS price
FROM numbers(3000000);
CREATE TABLE guests AS
SELECT guest_key(n) AS guest_id, null_for(0.75, n, 17, 1 + zipf(n, 18, size(30000))) AS company_id,
       null_for(0.9, n, 19, guest_key(zipf(n, 20, size(600000)))) AS referrer_id,
       null_for(0.5, n, 21, one_of(n, 22, ['blue', 'silver', 'gold', 'black'])) AS tier,
       null_for(0.2, n, 23, country(leaning(n, 24, 150))) AS country
FROM (SELECT scattered(i, size(600000)) AS n FROM numbers(600000));
CREATE TABLE charges AS
SELECT i AS charge_id, null_for(0.35, i, 25, leaning(i, 26, size(3300000))) AS stay_id,
       null_for(0.7, i, 27, guest_key(zipf(i, 28, size(600000)))) AS guest_id,
       one_of(i, 29, ['bar', 'breakfast', 'parking', 'spa', 'laundry', 'damage']) AS kind, money(i, 30, 400) AS amount
FROM numbers(2000000);
CREATE TABLE reviews AS
SELECT i AS review_id, null_for(0.55, i, 31, scattered(i, size(3000000))) AS stay_id,
       null_for(0.1, i, 32, (5 - leaning(i, 33, 5))::INT) AS stars,
       one_of(i, 34, ['own site', 'portal', 'survey', 'letter']) AS source
FROM numbers(900000);
CREATE TABLE cards AS
SELECT scattered(i, size(400000)) AS card_id, null_for(0.4, i, 35, guest_key(even(i, 36, size(600000)))) AS guest_id,
       one_of(i, 37, ['credit', 'debit', 'prepaid', 'corporate']) AS kind
FROM numbers(400000);
CREATE TABLE vouchers AS
SELECT voucher(i) AS voucher, 'offer ' || zipf(i, 38, 60) AS offer, money(i, 39, 80) AS discount FROM numbers(200000);
CREATE TABLE companies AS
SELECT i + 1 AS company_id, 'sector ' || leaning(i, 40, 25) AS sector,
       null_for(0.85, i, 41, 1 + zipf(i, 42, size(30000))) AS parent_id
FROM numbers(30000);
CREATE TABLE agents AS SELECT i AS agent_id, 'network ' || zipf(i, 43, 30) AS network FROM numbers(5000);
CREATE TABLE hotels AS
SELECT i::INT AS hotel_id, null_for(0.3, i, 44, 'brand ' || leaning(i, 45, 12)) AS brand, country(leaning(i, 46, 150)) AS country
FROM range(9000) t(i);
