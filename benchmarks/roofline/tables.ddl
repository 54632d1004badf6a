-- Four lines to a head, in no order, and joined by an integer or by a text of 14 characters. `few`
-- has a hundred of the heads. The keys are even, since the roofline is of the work on one row.
CREATE MACRO code(n) AS 'PW' || digits(n * 7919, 12);

CREATE TABLE heads AS
SELECT n * 7919 AS id, code(n) AS code, money(n, 1, 9000) AS price, even(n, 2, 1000)::INT AS weight
FROM (SELECT scattered(i, size(1000000)) AS n FROM numbers(1000000));
CREATE TABLE lines AS
SELECT n * 7919 AS id, code(n) AS code, money(i, 3, 9000) AS price, even(i, 4, 1000)::INT AS weight,
       one_of(i, 5, ['picked up', 'sorted', 'loaded', 'delivered', 'returned']) AS event
FROM (SELECT i, even(i, 6, size(1000000)) AS n FROM numbers(4000000));
CREATE TABLE few AS FROM heads LIMIT 100;
