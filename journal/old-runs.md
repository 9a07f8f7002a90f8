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
