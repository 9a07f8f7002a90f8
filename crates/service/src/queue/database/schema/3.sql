-- The edition of the language in which a run was checked and accepted. Only the runs of version 1 have no team.
ALTER TABLE runs ADD COLUMN edition TEXT NOT NULL DEFAULT 'Third';
UPDATE runs SET edition = 'Second' WHERE team = '';

-- In JSON, the run's last turn here, if its state is in object storage and it hasn't succeeded.
ALTER TABLE expired ADD COLUMN turn TEXT;
