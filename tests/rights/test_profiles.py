"""What a query's profile shows of tables that its user may not read."""


def test_an_insert_shows_no_count_of_the_rows_before_it(ann, ben):
    ann("CREATE TABLE box (id int PRIMARY KEY, code text UNIQUE)")
    ann("INSERT INTO box SELECT n, 'k' || n FROM generate_series(1, 777) g(n)")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT INSERT ON box TO {ben}")
    ben(f"INSERT INTO {ann}.box VALUES (0, 'A'), (5002, 'z')")
    shown = [value for step in ben("SELECT * FROM system.query_steps") for value in step]
    assert 777 not in shown
