-- Times are Unix seconds.
CREATE TABLE runs (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    id TEXT NOT NULL UNIQUE,
    idempotency_key TEXT UNIQUE,
    -- Of the request, to tell a repeat from another use of its key.
    digest TEXT NOT NULL,
    name TEXT NOT NULL,
    -- NULL for the `state` folder in the run's own, so that the data folder can be moved.
    state_url TEXT,
    status TEXT NOT NULL DEFAULT 'queued',
    message TEXT,
    cancelling INTEGER NOT NULL DEFAULT 0,
    -- How many times it has left the queue.
    turns INTEGER NOT NULL DEFAULT 0,
    deaths INTEGER NOT NULL DEFAULT 0,
    -- The time in the last `run_finished` event that was acted on, which tells it from the next.
    known_ending REAL,
    -- A root has run it to an ending. From then on a missing record means damage, and not that nothing ran.
    has_run INTEGER NOT NULL DEFAULT 0,
    submitted_at REAL NOT NULL,
    queued_at REAL NOT NULL,
    started_at REAL,
    finished_at REAL
) STRICT;
CREATE INDEX runs_by_status ON runs (status, number);
CREATE INDEX runs_by_end ON runs (finished_at) WHERE finished_at IS NOT NULL;

-- Apart from `runs`, whose rows are small and change often. A run that was taken over has none.
CREATE TABLE submissions (
    id TEXT PRIMARY KEY REFERENCES runs (id) ON DELETE CASCADE,
    json TEXT NOT NULL
) STRICT;

-- Runs that are forgotten, and whose folders are still to be removed.
CREATE TABLE expired (id TEXT PRIMARY KEY) STRICT;
