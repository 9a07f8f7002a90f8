-- See `pipelines/boards.rs`. The forge may be owed one of a board's statuses at `due_at`.
CREATE TABLE boards (
    pipeline TEXT NOT NULL, commit_id TEXT NOT NULL, context TEXT NOT NULL, due_at REAL, json TEXT NOT NULL,
    PRIMARY KEY (pipeline, commit_id, context)
) STRICT;
CREATE INDEX boards_due ON boards (pipeline, due_at) WHERE due_at IS NOT NULL;
-- For each login at a forge, the replica that is sending its statuses, and the end of a pause that the forge has asked for.
CREATE TABLE senders (account TEXT PRIMARY KEY, replica TEXT, paused_until REAL NOT NULL DEFAULT 0) STRICT;
-- See `endings.rs`.
CREATE INDEX runs_having_waited ON runs (status, has_waited, number) WHERE has_waited = TRUE;
