-- Empty for the runs of version 1.
ALTER TABLE runs ADD COLUMN owner TEXT NOT NULL DEFAULT '';
ALTER TABLE runs ADD COLUMN team TEXT NOT NULL DEFAULT '';
CREATE INDEX runs_by_team ON runs (status, team, number);
CREATE INDEX runs_by_start ON runs (team, started_at);

-- What a submitter sent that is needed only until the run succeeds.
CREATE TABLE belongings (
    id TEXT PRIMARY KEY REFERENCES runs (id) ON DELETE CASCADE,
    -- A JSON object.
    secrets TEXT NOT NULL,
    -- A JSON array of the ids of its upload's parts.
    parts TEXT NOT NULL
) STRICT;

-- Endings that the webhook has yet to take.
CREATE TABLE notices (
    number INTEGER PRIMARY KEY,
    json TEXT NOT NULL,
    ended_at REAL NOT NULL,
    due_at REAL NOT NULL
) STRICT;
CREATE INDEX notices_by_due ON notices (due_at);
