-- The same as SQLite's 7.sql, which describes the columns.

-- The restore of an earlier release's dump leaves these behind.
DROP TABLE IF EXISTS boards, senders;
CREATE TABLE boards (
    pipeline TEXT COLLATE "C" NOT NULL, commit_id TEXT COLLATE "C" NOT NULL, context TEXT COLLATE "C" NOT NULL, due_at FLOAT8,
    json TEXT NOT NULL, PRIMARY KEY (pipeline, commit_id, context)
);
CREATE INDEX boards_due ON boards (pipeline, due_at) WHERE due_at IS NOT NULL;
CREATE TABLE senders (account TEXT COLLATE "C" PRIMARY KEY, replica TEXT, paused_until FLOAT8 NOT NULL DEFAULT 0);
CREATE INDEX runs_having_waited ON runs (status, number) WHERE has_waited = TRUE;
