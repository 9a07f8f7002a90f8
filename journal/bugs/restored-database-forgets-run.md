# restored-database-forgets-run

Status: fixed

- **Found by:** a model, comparing the tests of standbys with those of replicas.
- **How it showed:** A database that is restored forgets the runs that it accepted since the backup. The same `--key` then
  started a second run, with its `once` commands.
- **Cause:** Only the database had a run's row and key. The standbys' lists in the bucket used to bring back a run that had begun.
- **Fix:** Before a run is accepted, a note with its id is put conditionally in the bucket, under its team and key. A repeat
  makes the row again under that id, and the run's state says how far it had got. Retention removes the note before the row.
- **Not chosen:** An id that is a hash of the key needs no note, but a run's state outlasts its retention, so the key could
  never be used again.
- **Test:** The case of this name in checks/cases, and `checks/replicas`.
- **Cost:** A submission with a key takes a write and a read of the bucket, and isn't accepted while that is away. The note of
  a run that the database has lost, or never got, stays until the key is used again. Runs that were moved to replicas have no
  note, nor has one that is resumed at the moment when it expires.
