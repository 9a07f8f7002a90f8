# linked-items-get-snapshot-markers

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** The items of an `each` with `after` pass an outer `read_files` on among their files. Once that source
reaches 1 MiB, an item that filters or packs what it needs gets the two markers of the hosts' store in place of the
source's files. Exit 0.

**Cause.** The compiler followed a body's output to that of its `each`, but not from there into the items.

**Fix.** A source that reaches the items that way gives its files as a stream.

**Test.** `checks/cases/linked-items-get-snapshot-markers`.

**Cost.** Hosts don't keep such a source. Speed not measured.
