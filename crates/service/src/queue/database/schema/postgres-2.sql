-- The same as SQLite's 5.sql, which describes the columns.
ALTER TABLE runs ADD COLUMN priority BIGINT NOT NULL DEFAULT 0, ADD COLUMN group_name TEXT COLLATE "C", ADD COLUMN superseded_by TEXT;
CREATE INDEX runs_in_line ON runs (status, team, priority DESC, number) WHERE status = 'queued';
CREATE INDEX runs_open_in_group ON runs (team, group_name, number) WHERE group_name IS NOT NULL AND finished_at IS NULL;
CREATE INDEX runs_current_in_group ON runs (team, group_name, number) WHERE group_name IS NOT NULL AND superseded_by IS NULL;

-- The database may have the extension already, in any schema.
CREATE EXTENSION IF NOT EXISTS pg_trgm;
-- It makes no trigram that spans two words, so letters stand in for blanks and punctuation.
CREATE FUNCTION as_one_word(TEXT) RETURNS TEXT LANGUAGE SQL IMMUTABLE AS $$
    SELECT translate(lower($1), E' \n-_./:[]%\\!"#$&\'()*+,;<=>?@^`{|}~\t\r', 'qjzxvwkzxvwkzxvwkzxvwkzxvwkzxvwkzxvw')
$$;
-- Its index gives matches in no order, so it is asked about one block of numbers at a time.
CREATE FUNCTION run_block(BIGINT) RETURNS BIGINT LANGUAGE SQL IMMUTABLE AS 'SELECT $1 / 32768';
CREATE FUNCTION run_labels(number BIGINT, status TEXT, team TEXT) RETURNS TEXT[] LANGUAGE SQL IMMUTABLE AS $$
    SELECT ARRAY[status || offshoot.run_block(number)::TEXT, ' ' || team]
$$;
CREATE FUNCTION run_text(TEXT, TEXT, TEXT, TEXT, TEXT, TEXT) RETURNS TEXT LANGUAGE SQL IMMUTABLE AS $$
    SELECT $1 || E'\n' || $2 || E'\n' || $3 || E'\n' || $4 || coalesce(E'\n' || $5, '') || coalesce(E'\n' || $6, '')
$$;
DO $$ BEGIN
    EXECUTE format(
        'CREATE INDEX run_trigrams ON runs USING gin (
            as_one_word(run_text(name, id, owner, team, group_name, message)) %s.gin_trgm_ops, run_labels(number, status, team)
        ) WITH (gin_pending_list_limit = 64) WHERE finished_at IS NOT NULL',
        (SELECT extnamespace::regnamespace FROM pg_extension WHERE extname = 'pg_trgm'));
END $$;

ALTER TABLE runs ADD COLUMN waits_for TEXT, ADD COLUMN wake_at FLOAT8, ADD COLUMN has_waited BOOLEAN NOT NULL DEFAULT FALSE;
CREATE INDEX runs_by_wake ON runs (wake_at) WHERE status = 'waiting';

CREATE TABLE recent_parts (name TEXT COLLATE "C" PRIMARY KEY, used_at FLOAT8 NOT NULL);
