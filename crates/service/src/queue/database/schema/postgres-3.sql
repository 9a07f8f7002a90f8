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

DROP TABLE IF EXISTS tallies, usage;
CREATE TABLE tallies (
    id TEXT COLLATE "C" PRIMARY KEY, run_number BIGINT NOT NULL, team TEXT COLLATE "C" NOT NULL,
    pipeline TEXT COLLATE "C" NOT NULL, replica TEXT NOT NULL, due_at FLOAT8, events_offset BIGINT NOT NULL DEFAULT 0,
    json TEXT NOT NULL DEFAULT '{}'
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 20000);
CREATE INDEX tallies_by_pipeline ON tallies (team, pipeline, run_number);
CREATE INDEX tallies_due ON tallies (due_at) WHERE due_at IS NOT NULL;
CREATE TABLE usage (
    span_ms BIGINT NOT NULL, start_ms BIGINT NOT NULL, team TEXT COLLATE "C" NOT NULL, pipeline TEXT COLLATE "C" NOT NULL,
    needs TEXT COLLATE "C" NOT NULL, seconds FLOAT8 NOT NULL, PRIMARY KEY (span_ms, start_ms, team, pipeline, needs)
);
