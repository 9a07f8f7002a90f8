-- Among a team's runs, the highest leaves the queue first.
ALTER TABLE runs ADD COLUMN priority INTEGER NOT NULL DEFAULT 0;
CREATE INDEX runs_in_line ON runs (status, team, priority DESC, number) WHERE status = 'queued';

-- The runs of a team that have the same one run one at a time.
ALTER TABLE runs ADD COLUMN group_name TEXT;
-- A later run of its group that has started, or has cancelled it. It is noted here, since that run may expire first.
ALTER TABLE runs ADD COLUMN superseded_by TEXT;
CREATE INDEX runs_open_in_group ON runs (team, group_name, number) WHERE group_name IS NOT NULL AND finished_at IS NULL;
CREATE INDEX runs_current_in_group ON runs (team, group_name, number) WHERE group_name IS NOT NULL AND superseded_by IS NULL;

-- The trigrams of the text in which an ended run is searched for, by its number.
CREATE VIRTUAL TABLE run_trigrams USING fts5 (
    text, content = '', contentless_delete = 1, detail = none, tokenize = 'trigram case_sensitive 1'
);
CREATE VIEW run_texts AS SELECT number, lower(concat_ws(char(10), name, id, owner, team, group_name, message))
    FROM runs WHERE finished_at IS NOT NULL;
INSERT INTO run_trigrams (rowid, text) SELECT * FROM run_texts;
CREATE TRIGGER run_ended AFTER UPDATE OF finished_at ON runs BEGIN
    DELETE FROM run_trigrams WHERE rowid = old.number AND old.finished_at IS NOT NULL;
    INSERT INTO run_trigrams (rowid, text) SELECT * FROM run_texts WHERE number = new.number;
END;
CREATE TRIGGER run_forgotten AFTER DELETE ON runs BEGIN
    DELETE FROM run_trigrams WHERE rowid = old.number;
END;

-- For a run with the status `waiting`: its approvals in words, and when it is to join the queue again.
ALTER TABLE runs ADD COLUMN waits_for TEXT;
ALTER TABLE runs ADD COLUMN wake_at REAL;
CREATE INDEX runs_by_wake ON runs (status, wake_at) WHERE status = 'waiting';
-- It has been `waiting` since it last ended, so it is owed a `finally`.
ALTER TABLE runs ADD COLUMN has_waited INTEGER NOT NULL DEFAULT 0;

-- When a client last asked about each part of an upload.
CREATE TABLE recent_parts (name TEXT PRIMARY KEY, used_at REAL NOT NULL) STRICT, WITHOUT ROWID;
