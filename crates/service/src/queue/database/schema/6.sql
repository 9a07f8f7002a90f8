-- Its number in its group. A run that an earlier release accepted has none, and goes by `submitted_at`.
ALTER TABLE runs ADD COLUMN group_number INTEGER;
-- It was open when its queue was found to be a copy, and hasn't ended since.
ALTER TABLE runs ADD COLUMN is_restored INTEGER NOT NULL DEFAULT 0;
-- The original of that copy may have begun it, so any state that it gets counts as a copy too.
ALTER TABLE runs ADD COLUMN may_have_begun INTEGER NOT NULL DEFAULT 0;
