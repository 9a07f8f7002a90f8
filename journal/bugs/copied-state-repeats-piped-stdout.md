# copied-state-repeats-piped-stdout

Status: fixed

- **Found by:** a model.
- **How it showed:** An older copy of a state, resumed into a pipe, printed again what the run had printed since, and exited with 0.
- **Cause:** The journal's count of printed bytes was trusted without asking whether the journal was the run's latest.
- **Fix:** A run that prints to a pipe gets the seal that `once` commands use, and replaces it before each spell of printing.
  Within a spell, each write moves the change time of an empty file, which the journal notes. A copy asks for `--stdout-offset`.
- **Rejected:** Accepting an offset beyond what the copy has acknowledged, and skipping the replay up to there. A replay can
  differ, and a pipe can't be read back, so the reader could get a mix of two attempts.
- **What can't be detected:** A file system or a versioned bucket that is rolled back whole, and a restore over the folder itself
  of a backup that has no seal: one from an earlier release, or from before the run's first root with a pipe.
- **Cost:** Four syncs when such a run starts, and five before each spell. Spells are at least 0.2 s apart.
- **Test:** `an_older_copy_of_the_state_prints_nothing_until_it_is_given_an_offset` in crates/cli/tests/runs/saving/piping.rs.
