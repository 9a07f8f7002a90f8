-- A JSON object.
ALTER TABLE runs ADD COLUMN labels TEXT NOT NULL DEFAULT '{}';
-- Each of those as `KEY=VALUE`.
CREATE TABLE labels (label TEXT NOT NULL, run_number INTEGER NOT NULL, PRIMARY KEY (label, run_number)) STRICT, WITHOUT ROWID;
-- See `watches.rs`. `progress` is JSON of the audience's own.
CREATE TABLE watches (
    id TEXT NOT NULL, audience TEXT NOT NULL, is_open INTEGER NOT NULL DEFAULT 1, replica TEXT, progress TEXT NOT NULL DEFAULT '',
    PRIMARY KEY (id, audience)
) STRICT;
CREATE INDEX watches_open ON watches (audience) WHERE is_open;
-- In JSON, what has started a pipeline's run. Only the service sets it.
ALTER TABLE runs ADD COLUMN triggered_by TEXT;
-- The id of the run that it repeats, and the name of the token that has cancelled it.
ALTER TABLE runs ADD COLUMN rerun_of TEXT;
ALTER TABLE runs ADD COLUMN cancelled_by TEXT;
-- See `heads.rs`.
CREATE TABLE heads (pipeline TEXT NOT NULL, name TEXT NOT NULL, json TEXT NOT NULL, PRIMARY KEY (pipeline, name)) STRICT;

-- Its number in its group. A run that an earlier release accepted has none, and goes by `submitted_at`.
ALTER TABLE runs ADD COLUMN group_number INTEGER;
-- It was open when its queue was found to be a copy, and hasn't ended since.
ALTER TABLE runs ADD COLUMN is_restored INTEGER NOT NULL DEFAULT 0;
-- The original of that copy may have begun it, so any state that it gets counts as a copy too.
ALTER TABLE runs ADD COLUMN may_have_begun INTEGER NOT NULL DEFAULT 0;
-- The kind of engine that it was last parked for, in JSON, and how many. All of these are NULL if that was for approvals alone.
ALTER TABLE runs ADD COLUMN lacks TEXT;
ALTER TABLE runs ADD COLUMN lacked_engines INTEGER;
-- The subgraph that waits, how long it may, and when that and the run's --timeout are up.
ALTER TABLE runs ADD COLUMN lacking_subgraph TEXT;
ALTER TABLE runs ADD COLUMN deadline REAL;
ALTER TABLE runs ADD COLUMN deadline_at REAL;
ALTER TABLE runs ADD COLUMN timeout_at REAL;
CREATE INDEX runs_by_line ON runs (team, priority, status, number) WHERE lacks IS NOT NULL;
CREATE INDEX runs_by_deadline ON runs (deadline_at) WHERE status = 'waiting';

-- See `tallies/mod.rs`. `json` is what the run's events before `events_offset` add up to. The rest is to be read at `due_at`.
CREATE TABLE tallies (
    id TEXT PRIMARY KEY, run_number INTEGER NOT NULL, team TEXT NOT NULL, pipeline TEXT NOT NULL, replica TEXT NOT NULL,
    due_at REAL, events_offset INTEGER NOT NULL DEFAULT 0, json TEXT NOT NULL DEFAULT '{}'
) STRICT;
CREATE INDEX tallies_by_pipeline ON tallies (team, pipeline, run_number);
CREATE INDEX tallies_due ON tallies (due_at) WHERE due_at IS NOT NULL;
-- See `tallies/usage.rs`. `needs` is JSON, or empty if they aren't known.
CREATE TABLE usage (
    span_ms INTEGER NOT NULL, start_ms INTEGER NOT NULL, team TEXT NOT NULL, pipeline TEXT NOT NULL, needs TEXT NOT NULL,
    seconds REAL NOT NULL, PRIMARY KEY (span_ms, start_ms, team, pipeline, needs)
) STRICT, WITHOUT ROWID;
