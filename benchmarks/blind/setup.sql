CREATE TABLE accounts (id int, name text, email text, country text, joined date);
INSERT INTO accounts VALUES (1, 'Acme Ltd', 'ops@acme.example', 'GB', '2021-03-15'), (2, 'bolt freight', 'Info@Bolt.example', 'DE', '2022-11-30'), (3, 'Café Nord', NULL, 'FR', '2024-02-29'), (4, '  Delta  ', 'a.b@delta.example', 'GB', '2023-07-01');
CREATE TABLE orders (id int, account_id int, status text, amount numeric(10, 2), qty int, placed timestamp, due date);
INSERT INTO orders VALUES (1, 1, 'paid', 120.50, 3, '2024-01-15 09:30:00', '2024-01-31'), (2, 1, 'open', 80.00, 1, '2024-02-29 23:45:10', '2024-03-31'), (3, 2, 'paid', 310.25, 7, '2024-03-10 12:00:00', '2024-04-09'), (4, 2, 'void', NULL, 0, '2024-03-11 06:05:00', NULL), (5, 3, 'paid', 45.75, 2, '2024-12-30 18:20:00', '2025-01-29'), (6, 1, 'paid', 200.00, 4, '2025-01-05 00:00:00', '2025-02-04');
CREATE TABLE events (id int, payload text);
INSERT INTO events VALUES (1, '{"type": "click", "user": {"id": 7, "plan": "pro"}, "items": [{"sku": "a", "n": 2}, {"sku": "b", "n": 1}], "value": 9.5}'), (2, '{"type": "view", "user": {"id": 8}, "items": [], "value": null}');
CREATE TABLE posts (id int, tags text[]);
INSERT INTO posts VALUES (1, ARRAY['red', 'blue']), (2, ARRAY['blue']), (3, ARRAY['green', 'red', 'blue']);
