# Results wait in unfinished uploads

## The problem

A hand-off saved its result as a hidden object beside the destination, and the sink had the store copy it into place
([locators](locators.md)). Testing by models found four faults with that one cause:

- An output whose approval had failed could be listed and read in the public folder.
- A settled command's copy held only the hidden object's name. After a clean-up, no `resume` could succeed.
- Joined results gave parts of unequal sizes, which Cloudflare R2 refuses.
- The store wrote every byte twice, and a live run left a hidden object for each segment until its end.

## The key

An unfinished upload is the one thing in S3 that nobody can read, but it needs its key and metadata from the start. The
compiler now gives a hand-off its result's *route*: the sink's URL, and the arguments of each `file`, `under` and `inside` on
the way. `_stage` applies those to each header. The sink looks an upload up by the key and metadata that it has itself
been given, and a BLAKE3 of the content. So a wrong forecast could fail a run, but not publish a wrong object.

A replay must give the same locators, so they can't hold an upload's id. The root keeps the ids, in a small file for each
object until it is completed.

## An upload that expires

This is what had kept the design from being built. Only the last option was built, and the others were judged by reading.

| Option | Why not, or at what price |
|---|---|
| Settle locators, and take a settled command back if its upload has gone | All that it was made from is committed with no copy, so a whole cone would have to be taken back. That is a new rule of recovery |
| Send the bytes too, by reference, and have the sink skim them | Recovery is unchanged. But every item that waits a second for its turn is settled, so most of an encode would cross the root |
| Treat `_stage` as nondeterministic, with the id in the stream | No file of a `repeatable` or live hand-off would appear before its end |
| Never settle a locator | After the root's death, finished work that wasn't acknowledged runs again |

The planner marks the wires from `_stage` to the sink as *perishable*. They behave as streams that are too large to copy, which
recovery already handles. A small stream also lives on in its producer's last checkpoint and in memory, so those copies
had to go too. A sink that finds an upload lost drops its engine's perishable data, and the usual rewind makes it again.
That wasn't enough, since [the engines before it had copies too](bugs/expired-upload-given-again.md).

Some copies are needed, since a sink's result waits for them. The compiler stages nothing where one could be: behind a
step with a second result in use, or into a call whose sink's result is used. Its first version counted a wire's readers
without the steps that take it as a block, and so missed `after:`. The planner now asserts it.

## Joined objects

Where a result starts in a joined object isn't known until all before it have ended, and a part can't be under 5 MiB.
Staging elsewhere would need a place that the destination's readers can't read, which no client can tell, and a store
that copies parts. So these bytes go to the sink, and the `one-object` benchmarks lose their short way for writing.
[Fast results have since got one back](fast-links.md#one-object-from-many-engines).

Parts are all alike for the first 5,000. Keeping them so to the end would limit every store's objects to 10,000 of them, or
need parts of 524 MiB from the start.

## Lists and leftovers

A sink's lists of uploads were hidden objects too, and showed the names of unapproved files. The root now keeps them,
as it did for keys that may only write. A sink drops what is published from its list, so one that keeps up hands over none.

MinIO lists uploads only by a whole key. So the journal names each key before its first upload, and the end of a run asks
about those that were begun twice or never written. A load with killed roots left two uploads under that rule. Those notes aren't
synced, so a resumed run asks about every key.

## Measured

After 60 segments of a live run on SeaweedFS, the folder held 68 hidden objects with 0.2.0, and holds none now. No time was measured.
