-- The same tables and columns as SQLite has after 4.sql. They are described in those files.
CREATE TABLE runs (
    number BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    id TEXT COLLATE "C" NOT NULL UNIQUE,
    idempotency_key TEXT COLLATE "C" UNIQUE,
    digest TEXT NOT NULL,
    name TEXT NOT NULL,
    state_url TEXT COLLATE "C",
    status TEXT COLLATE "C" NOT NULL DEFAULT 'queued',
    message TEXT,
    cancelling BOOLEAN NOT NULL DEFAULT FALSE,
    turns BIGINT NOT NULL DEFAULT 0,
    deaths BIGINT NOT NULL DEFAULT 0,
    known_ending FLOAT8,
    has_run BOOLEAN NOT NULL DEFAULT FALSE,
    submitted_at FLOAT8 NOT NULL,
    queued_at FLOAT8 NOT NULL,
    started_at FLOAT8,
    finished_at FLOAT8,
    owner TEXT NOT NULL,
    team TEXT COLLATE "C" NOT NULL,
    edition TEXT NOT NULL,
    release TEXT NOT NULL DEFAULT '',
    replica TEXT,
    home TEXT NOT NULL DEFAULT '',
    turn TEXT NOT NULL DEFAULT '',
    first_turn TEXT NOT NULL DEFAULT '',
    again TEXT NOT NULL DEFAULT '[]',
    outputs TEXT NOT NULL DEFAULT 'unknown'
-- The few open runs change all the time, so dead rows gather in their indexes long before they are a share of all.
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 20000);
CREATE INDEX runs_by_status ON runs (status, number);
CREATE INDEX runs_by_team ON runs (status, team, number);
CREATE INDEX runs_by_start ON runs (team, started_at);
CREATE INDEX runs_by_end ON runs (finished_at) WHERE finished_at IS NOT NULL AND outputs != 'unfetched';
CREATE INDEX runs_unfetched ON runs (finished_at) WHERE outputs = 'unfetched';
CREATE INDEX runs_by_state ON runs (state_url) WHERE state_url IS NOT NULL;

CREATE TABLE submissions (id TEXT COLLATE "C" PRIMARY KEY REFERENCES runs (id) ON DELETE CASCADE, json TEXT NOT NULL);

CREATE TABLE belongings (
    id TEXT COLLATE "C" PRIMARY KEY REFERENCES runs (id) ON DELETE CASCADE,
    secrets TEXT NOT NULL,
    parts TEXT NOT NULL
);

CREATE TABLE expired (id TEXT COLLATE "C" PRIMARY KEY, turn TEXT, replica TEXT NOT NULL, state_url TEXT);

CREATE TABLE notices (
    number BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    json TEXT NOT NULL,
    ended_at FLOAT8 NOT NULL,
    due_at FLOAT8 NOT NULL
);
CREATE INDEX notices_by_due ON notices (due_at);

CREATE TABLE replicas (id TEXT PRIMARY KEY, heard_at FLOAT8 NOT NULL, releases TEXT NOT NULL DEFAULT '');

-- SQLite's name for it.
CREATE FUNCTION instr(TEXT, TEXT) RETURNS INTEGER LANGUAGE SQL IMMUTABLE AS 'SELECT strpos($1, $2)';
