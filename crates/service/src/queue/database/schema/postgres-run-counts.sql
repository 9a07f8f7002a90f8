-- As SQLite's run-counts.sql. The trigger also counts what replicas of an earlier release do. The restore of a dump of theirs
-- leaves the table and the function behind.
DROP TABLE IF EXISTS run_counts;
CREATE TABLE run_counts (
    status TEXT COLLATE "C" NOT NULL, team TEXT COLLATE "C" NOT NULL, replica TEXT COLLATE "C" NOT NULL, runs BIGINT NOT NULL,
    PRIMARY KEY (status, team, replica)
) WITH (fillfactor = 20);
CREATE OR REPLACE FUNCTION count_run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF old.status IN ('queued', 'running') THEN
        UPDATE offshoot.run_counts SET runs = runs - 1
            WHERE status = old.status AND team = old.team AND replica = coalesce(old.replica, '');
    END IF;
    IF new.status IN ('queued', 'running') THEN
        INSERT INTO offshoot.run_counts AS counts VALUES (new.status, new.team, coalesce(new.replica, ''), 1)
            ON CONFLICT (status, team, replica) DO UPDATE SET runs = counts.runs + 1;
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER run_counted AFTER INSERT OR DELETE OR UPDATE OF status, team, replica ON runs
    FOR EACH ROW EXECUTE FUNCTION count_run();
INSERT INTO run_counts SELECT status, team, coalesce(replica, ''), count(*) FROM runs
    WHERE status IN ('queued', 'running') GROUP BY 1, 2, 3;
