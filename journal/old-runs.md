# Resuming an old run

**The problem.** A new root fetched the run's whole log and events, only to number its attempts. And small segments stayed in the
bucket beside their packs, until the run expired.

**Numbering.** To start every name above the highest number so far needs nothing fetched, but would call each new command's first
attempt its second. A series that is sent before each commit would add a request to every commit. So a root summarises each MiB in
the background, from the store, in 17 bytes for each name. A new root fetches that and the rest. Its copy of the log keeps its offsets,
with a hole, since a dormant command remembers where its lines went.

The summary and the journal still grow: by about 50 and 25 bytes for each command.

**Removing segments.** A free name had meant the end of a series, to writers and followers alike.

- To keep each author's first segment, as the record keeps its fences, isn't enough. A new root starts where its listing ended, and
  the old one may have written and packed beyond that.
- A listing after every put is right, but doubles the requests.
- So a segment goes only 30 s after its pack was seen. Whoever has known the end within 15 s needs no listing, and any other lists
  after its request. A pack overrules what is put within it, and keeps its authors, so a late writer is told what it would have been.

Packs are now named by their ends. A listing from any offset then finds those that cover it, and meets each after what it replaces.

**A journal that fell behind.** With 30,000 commands the next one started after 9.9 s, against 9.5 s with 1,000. With 150,000 the new
root had its first event only after 21 s, and started no command for minutes. The old one had 42 MB of journal, and had acknowledged
nothing for 98 s. The store had been slow for a moment, so items were settled one by one, and any plain record between two commits ended
their group. Each group cost two round trips, which kept acknowledgements late, which settled more items. Plain records now join
the group. After a pause of the store for 3 s, 6,000 commands then had 93 acknowledgements in place of 14.
