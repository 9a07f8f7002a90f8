-- The same as SQLite's 6.sql, which describes the columns.
ALTER TABLE runs ADD COLUMN group_number BIGINT, ADD COLUMN is_restored BOOLEAN NOT NULL DEFAULT FALSE,
    ADD COLUMN may_have_begun BOOLEAN NOT NULL DEFAULT FALSE;
ALTER TABLE runs ADD COLUMN lacks TEXT, ADD COLUMN lacked_engines BIGINT, ADD COLUMN lacking_subgraph TEXT,
    ADD COLUMN deadline FLOAT8, ADD COLUMN deadline_at FLOAT8, ADD COLUMN timeout_at FLOAT8;
CREATE INDEX runs_by_line ON runs (team, priority, status, number) WHERE lacks IS NOT NULL;
CREATE INDEX runs_by_deadline ON runs (deadline_at) WHERE status = 'waiting';
INSERT INTO settings VALUES ('oldest_version', '2') ON CONFLICT (name) DO UPDATE SET value = '2';

ALTER TABLE runs ADD COLUMN labels TEXT NOT NULL DEFAULT '{}', ADD COLUMN triggered_by TEXT;
ALTER TABLE runs ADD COLUMN rerun_of TEXT, ADD COLUMN cancelled_by TEXT;
-- The restore of an earlier release's dump leaves these behind, and a foreign key would stop it.
DROP TABLE IF EXISTS labels, watches, heads;
CREATE TABLE labels (label TEXT COLLATE "C" NOT NULL, run_number BIGINT NOT NULL, PRIMARY KEY (label, run_number));
CREATE TABLE watches (
    id TEXT COLLATE "C" NOT NULL, audience TEXT NOT NULL, is_open BOOLEAN NOT NULL DEFAULT TRUE, replica TEXT,
    progress TEXT NOT NULL DEFAULT '', PRIMARY KEY (id, audience)
);
CREATE INDEX watches_open ON watches (audience) WHERE is_open;
CREATE TABLE heads (pipeline TEXT COLLATE "C" NOT NULL, name TEXT COLLATE "C" NOT NULL, json TEXT NOT NULL, PRIMARY KEY (pipeline, name));
