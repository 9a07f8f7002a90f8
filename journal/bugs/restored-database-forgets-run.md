# restored-database-forgets-run

Status: open

- **Found by:** a model, comparing the tests of standbys with those of replicas.
- **How it showed:** A database that is restored forgets the runs that it accepted since the backup. The same `--key` then
  starts a second run, with its `once` commands.
- **Cause:** Only the database has a run's row and key. The standbys' lists in the bucket used to bring back a run that had begun.
- **A fix:** Also put each row in the bucket, under its key, before the run counts as accepted. That adds a write to each submission.
- **Test:** The case of this name in checks/open-bugs.
