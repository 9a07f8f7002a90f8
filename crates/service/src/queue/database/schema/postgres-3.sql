-- The same as SQLite's 6.sql, which describes the columns.
ALTER TABLE runs ADD COLUMN group_number BIGINT, ADD COLUMN is_restored BOOLEAN NOT NULL DEFAULT FALSE,
    ADD COLUMN may_have_begun BOOLEAN NOT NULL DEFAULT FALSE;
INSERT INTO settings VALUES ('oldest_version', '2') ON CONFLICT (name) DO UPDATE SET value = '2';
