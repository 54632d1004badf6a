CREATE TABLE clients (id int, name text, email text, country text, joined date, tags text[]);
INSERT INTO clients VALUES
    (1, 'Ada Stone', 'ada@example.com', 'DE', '2023-01-31', ARRAY['gold', 'eu']),
    (2, 'Bo Li', 'bo@example.org', 'CN', '2023-12-31', ARRAY['new']),
    (3, 'Cy "C" Hall', NULL, 'US', '2024-02-29', ARRAY['gold']),
    (4, 'Dee Roy', 'dee@example.com', 'DE', '2024-06-15', NULL);
CREATE TABLE orders (id int, client int, status text, amount numeric(10, 2), qty int, placed timestamp, due date);
INSERT INTO orders VALUES
    (1, 1, 'paid', 10.50, 1, '2024-01-31 23:30:00', '2024-02-29'),
    (2, 1, 'open', 99.99, 3, '2024-02-01 00:15:30', '2024-03-31'),
    (3, 2, 'paid', 5.00, 0, '2024-03-10 12:00:00', '2025-01-01'),
    (4, 3, 'lost', NULL, 2, '2024-12-30 08:45:10', NULL),
    (5, 3, 'paid', 42.00, 7, '2025-01-05 17:05:00', '2024-12-25');
CREATE TABLE events (id int, body text);
INSERT INTO events VALUES
    (1, '{"kind": "click", "user": {"id": 7, "langs": ["de", "en"]}, "n": 1.50, "gone": null}'),
    (2, '{"kind": "view", "items": [{"sku": "a", "n": 2}, {"sku": "b", "n": 3}]}'),
    (3, NULL);
