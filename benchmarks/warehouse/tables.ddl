-- An online shop's warehouse, as its services write it. Keys are random UUIDs, texts of uneven
-- length, sparse 64-bit ids and pairs. Facts arrive in the order of their time, but 2% come late.
CREATE MACRO uuid_of(n, salt) AS token(n, salt)::UUID::VARCHAR;
-- An id that rises with time, as a clock's ticks followed by a machine's number and a counter.
CREATE MACRO order_id_of(n) AS ((1700000000000 + n * 41 + even(n, 1, 41)) << 22) + even(n, 2, 4194304);
CREATE MACRO product_id_of(n) AS (hash(n, 3, seed()) >> 1)::BIGINT;
CREATE MACRO sku(n) AS
    CASE even(n, 4, 10)
        WHEN 0 THEN n::VARCHAR
        WHEN 1 THEN 'marketplace/' || word(zipf(n, 5, 3000)) || '/' || word(n) || '-' || token(n, 6)[:even(n, 7, 30)]
        WHEN 2 THEN 'Größe-' || to_hex(n)
        ELSE upper(word(zipf(n, 8, 400))) || '-' || n
    END;
CREATE MACRO tracking_no(n) AS
    CASE even(n, 9, 3)
        WHEN 0 THEN '1Z' || upper(token(n, 10)[:6]) || digits(n, 10)
        WHEN 1 THEN digits(scattered(n, 999999999989), 12)
        ELSE 'JD' || digits(n * 7, 18) || country(n % 9)
    END;
CREATE MACRO page_path(n) AS '/' || word(zipf(n, 11, 40)) || '/' || repeat(word(n % 977) || '-', even(n, 12, 9)::INT) || n;
CREATE MACRO placed(n) AS TIMESTAMP '2025-01-01' + to_seconds(n * 63000000 // size(1000000));
CREATE MACRO buyer(n) AS leaning(n, 13, size(300000));
CREATE MACRO shop_of(n) AS zipf(n, 14, 60)::INT;
-- Where row `i` of `n` lies: at its own place or, if it is late, up to a fifth of the table further on.
CREATE MACRO arrival(i, salt, n) AS i + CASE WHEN unit(i, salt) < 0.02 THEN leaning(i, salt + 100, size(n) // 5) ELSE 0 END;

CREATE TABLE customers AS
SELECT uuid_of(i, 15) AS customer_id, word(zipf(i, 16, 9000)) || '.' || i || '@' || word(zipf(i, 17, 2000)) || '.example' AS email,
       country(zipf(i, 18, 40)) AS country, one_of(i, 19, ['new', 'regular', 'loyal', 'lapsed', 'business']) AS tier,
       DATE '2018-01-01' + (i * 3000 // size(300000))::INT AS joined_on
FROM numbers(300000) ORDER BY arrival(i, 20, 300000), i;
CREATE TABLE products AS
SELECT product_id_of(i) AS product_id, sku(i) AS sku, word(zipf(i, 21, 2500)) AS brand,
       'aisle ' || word(leaning(i, 22, 120)) AS category, money(i, 23, 300) AS list_price
FROM numbers(80000);
CREATE TABLE orders AS
SELECT order_id_of(i) AS order_id, uuid_of(i, 24) AS checkout_id, null_for(0.06, i, 25, uuid_of(buyer(i), 15)) AS customer_id,
       shop_of(i) AS shop_id, i * 3 + even(i, 26, 3) AS receipt_no, placed(i) AS placed_at,
       one_of(i, 27, ['delivered', 'shipped', 'cancelled', 'held']) AS status,
       one_of(i, 28, ['app', 'web', 'partner', 'phone']) AS channel, money(i, 29, 900) AS total
FROM numbers(1000000) ORDER BY arrival(i, 30, 1000000), i;
CREATE TABLE order_lines AS
SELECT order_id_of(i // 3) AS order_id, (i % 3 + 1)::INT AS line_no, product_id_of(product) AS product_id, sku(product) AS sku,
       leaning(i, 31, 24)::INT AS depot_id, (1 + leaning(i, 32, 6))::INT AS quantity, money(i, 33, 300) AS price
FROM (SELECT i, zipf(i, 34, size(80000)) AS product FROM numbers(3000000) WHERE i % 3 = 0 OR unit(i, 35) < 0.7)
ORDER BY arrival(i // 3, 30, 1000000), i;
CREATE TABLE payments AS
SELECT uuid_of(i, 36) AS payment_id, uuid_of(paid, 24) AS checkout_id, placed(paid) + to_seconds(leaning(i, 37, 7200)) AS paid_at,
       one_of(i, 38, ['card', 'wallet', 'invoice', 'voucher']) AS method, unit(i, 39) < 0.92 AS accepted, money(i, 40, 900) AS amount
FROM (SELECT i, i * 10 // 12 AS paid FROM numbers(1200000)) ORDER BY arrival(i, 41, 1200000), i;
CREATE TABLE parcels AS
SELECT tracking_no(i) AS tracking_no, shop_of(i) AS shop_id, i * 3 + even(i, 26, 3) AS receipt_no,
       one_of(i, 42, ['post', 'courier', 'locker', 'freight']) AS carrier, (50 + leaning(i, 43, 30000))::INT AS grams,
       placed(i) + to_seconds(3600 + leaning(i, 44, 400000)) AS sent_at
FROM numbers(1000000) WHERE unit(i, 45) < 0.9 ORDER BY arrival(i, 46, 1000000), i;
CREATE TABLE tracking_events AS
SELECT tracking_no(parcel) AS tracking_no, placed(parcel) + to_seconds(7200 + even(i, 47, 500000)) AS happened_at,
       one_of(i, 48, ['in transit', 'sorted', 'out for delivery', 'delivered', 'delayed']) AS event, zipf(i, 49, 800)::INT AS hub
FROM (SELECT i, greatest(0, i // 4 - leaning(i, 50, size(8000))) AS parcel FROM numbers(4000000)) ORDER BY arrival(i, 51, 4000000), i;
CREATE TABLE returns AS
SELECT order_id_of(bought) AS order_id, (1 + even(i, 52, 3))::INT AS line_no, placed(i * 8) AS returned_at,
       one_of(i, 53, ['too small', 'damaged', 'not as shown', 'arrived late', 'unwanted']) AS reason, money(i, 54, 300) AS refund
FROM (SELECT i, greatest(0, i * 8 - even(i, 55, size(40000))) AS bought FROM numbers(125000)) ORDER BY arrival(i, 56, 125000), i;
CREATE TABLE visits AS
SELECT uuid_of(i // 6, 57) AS session_id, null_for(0.4, i // 6, 58, uuid_of(zipf(i // 6, 59, size(300000)), 15)) AS customer_id,
       page_path(zipf(i, 60, size(50000))) AS path, placed(i // 3) AS seen_at, leaning(i, 61, 90000)::INT AS dwell_ms
FROM numbers(3000000) ORDER BY arrival(i, 62, 3000000), i;
CREATE TABLE pages AS
SELECT page_path(i) AS path, one_of(i, 63, ['product', 'list', 'search', 'help']) AS kind,
       null_for(0.3, i, 64, sku(even(i, 65, size(80000)))) AS sku
FROM numbers(50000);
CREATE TABLE stock AS
SELECT (i % 24)::INT AS depot_id, product_id_of(i // 24) AS product_id, leaning(i, 66, 500)::INT AS on_hand, money(i, 67, 200) AS unit_cost
FROM numbers(1920000) WHERE unit(i, 68) < 0.5 ORDER BY depot_id, hash(i);
CREATE TABLE prices AS
SELECT sku(i // 4) AS sku, TIMESTAMP '2025-01-01' + to_days((i % 4 * 183)::INT) AS valid_from,
       TIMESTAMP '2025-01-01' + to_days((i % 4 * 183 + 183)::INT) AS valid_to, money(i, 69, 300) AS price
FROM numbers(320000) ORDER BY valid_from, hash(i);
CREATE TABLE shops AS
SELECT i::INT AS shop_id, word(i) || ' shop' AS name, country(leaning(i, 70, 12)) AS country FROM range(60) t(i);
CREATE TABLE postage AS
SELECT ['post', 'courier', 'locker', 'freight'][1 + i % 4] AS carrier, (i // 4 * (i // 4) * 20)::INT AS from_grams,
       ((i // 4 + 1) * (i // 4 + 1) * 20)::INT AS to_grams, money(i, 71, 40) AS fee
FROM range(160) t(i);
