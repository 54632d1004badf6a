-- Limits, and the values that sessions begin with. The user 0 stands for all.
CREATE TABLE user_settings (user_id BIGINT NOT NULL, name TEXT NOT NULL, value TEXT NOT NULL, PRIMARY KEY (user_id, name));
