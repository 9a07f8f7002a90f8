# restored-state-repeats-once

Status: fixed

- **Found by:** a model, from a gap that the fix of [damaged-journal-starts-afresh](damaged-journal-starts-afresh.md) left.
- **How it showed:** A state folder was restored from a backup, and `resume` ran a `once` command that had run after the backup.
- **Cause:** The claim is only in the journal, and nothing showed that the journal was old.
- **Fix:** The state of a program with such commands has a seal: an empty file whose inode and time of birth are in the
  journal, or an object with its URL and date. A copy can't keep those. Each claim makes a new seal and removes the last, so
  a restore over the folder itself, or of the journal alone, shows too. A copy starts each `once` or `live` command only with
  `--again`. A list of claims outside the state was weighed: it would spare copies that are up to date, but it is lost with
  the machine, which is when backups are used, and could never be removed. What remains is
  [snapshot-repeats-once](snapshot-repeats-once.md).
- **Test:** the first four in crates/cli/tests/runs/saving/restoring.rs.
- **Cost:** A new kind of journal entry. Each group of claims takes five more syncs, or four more requests. A state that was
  moved to another file system needs `--again` although nothing ran. Speed not measured.
