-- The replica that looks after a running run. A service with this database is the only one, and has an empty name.
ALTER TABLE runs ADD COLUMN replica TEXT;
UPDATE runs SET replica = '' WHERE status = 'running';

-- Only a replica whose name starts with this may claim it. A run that needs its machine gets one as its queue is moved.
ALTER TABLE runs ADD COLUMN home TEXT NOT NULL DEFAULT '';

-- The name of its latest claim, and that of the first since it last left the queue.
ALTER TABLE runs ADD COLUMN turn TEXT NOT NULL DEFAULT '';
ALTER TABLE runs ADD COLUMN first_turn TEXT NOT NULL DEFAULT '';
UPDATE runs SET turn = id || '-' || turns;
-- A standby kept the name of an inherited run's first turn in its key.
UPDATE runs SET turn = substr(idempotency_key, length(state_url || '/turns/') + 1)
    WHERE turns = 1 AND instr(idempotency_key, state_url || '/turns/') = 1;
UPDATE runs SET first_turn = turn;

-- A JSON array of the names that its next root is given for `--again`.
ALTER TABLE runs ADD COLUMN again TEXT NOT NULL DEFAULT '[]';

-- Of its own folder, since it last ended: `unknown`, `fetched`, or `unfetched`, which keeps it from expiring.
ALTER TABLE runs ADD COLUMN outputs TEXT NOT NULL DEFAULT 'unknown';
DROP INDEX runs_by_end;
CREATE INDEX runs_by_end ON runs (finished_at) WHERE finished_at IS NOT NULL AND outputs != 'unfetched';
CREATE INDEX runs_unfetched ON runs (finished_at) WHERE outputs = 'unfetched';
CREATE INDEX runs_by_state ON runs (state_url) WHERE state_url IS NOT NULL;

-- The replica that is removing the run's files, and the run's state if that is in object storage.
ALTER TABLE expired ADD COLUMN replica TEXT NOT NULL DEFAULT '';
ALTER TABLE expired ADD COLUMN state_url TEXT;

-- From here on, secrets are encrypted, and empty if there are none. The service encrypts the others as it starts.
UPDATE belongings SET secrets = '' WHERE secrets = '{}';

-- The replicas that aren't known to be silent.
CREATE TABLE replicas (id TEXT PRIMARY KEY, heard_at REAL NOT NULL) STRICT;

-- What all replicas must agree on.
CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL) STRICT;

-- The version that starts the run's roots. It is empty for the runs of releases before 0.3.0.
ALTER TABLE runs ADD COLUMN release TEXT NOT NULL DEFAULT '';
-- The versions whose roots a replica can start, each between commas.
ALTER TABLE replicas ADD COLUMN releases TEXT NOT NULL DEFAULT '';
