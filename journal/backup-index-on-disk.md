# The backup's index is on the disk, and forgets

A root kept five collections with an entry for each file of its own folder, and passed `--memory 64MiB` with 100,000 files. It
also never dropped what `retain` had removed.

| Option | Verdict |
|---|---|
| The sorted runs of `Table` | They map hashes to numbers. A restore needs paths in order, and deleting needs counts of uses |
| SQLite, with a cache of 2 MiB | Chosen. The service already links it, and a backup that fails is a rollback |

- Changes are journalled in parts as they are found. The journal is synced every 8,192, since a mirror holds a sync's bytes in memory.
- A pack that no extent uses is deleted after the journal's next sync. A root that dies first leaves that to the next, which finds the
  same packs as it reads the journal.
- Deleting alone isn't enough. Each commit put its segment in one pack with a few bytes of a log, which kept the pack in use. So the
  files that `retain` will remove have packs of their own.
- A compaction writes a backup of up to 8,192 items and extents anew, in place of its history. A larger one's history still goes to
  the ledger, since writing it all at each compaction would cost more than it saves.
- A download's list is on the disk too ([rule-trees](rule-trees.md)).
