-- How many runs are queued and running, so that no claim need count them. `replica` is empty for a run that has none.
CREATE TABLE run_counts (
    status TEXT NOT NULL, team TEXT NOT NULL, replica TEXT NOT NULL, runs INTEGER NOT NULL,
    PRIMARY KEY (status, team, replica)
) WITHOUT ROWID;
INSERT INTO run_counts SELECT status, team, coalesce(replica, ''), count(*) FROM runs
    WHERE status IN ('queued', 'running') GROUP BY 1, 2, 3;
CREATE TRIGGER run_counted AFTER INSERT ON runs WHEN new.status IN ('queued', 'running') BEGIN
    INSERT INTO run_counts VALUES (new.status, new.team, coalesce(new.replica, ''), 1)
        ON CONFLICT DO UPDATE SET runs = runs + 1;
END;
CREATE TRIGGER run_uncounted AFTER DELETE ON runs BEGIN
    UPDATE run_counts SET runs = runs - 1 WHERE (status, team, replica) = (old.status, old.team, coalesce(old.replica, ''));
END;
CREATE TRIGGER run_recounted AFTER UPDATE OF status, team, replica ON runs BEGIN
    UPDATE run_counts SET runs = runs - 1 WHERE (status, team, replica) = (old.status, old.team, coalesce(old.replica, ''));
    INSERT INTO run_counts SELECT new.status, new.team, coalesce(new.replica, ''), 1 WHERE new.status IN ('queued', 'running')
        ON CONFLICT DO UPDATE SET runs = runs + 1;
END;
