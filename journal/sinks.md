# How sinks keep acknowledged output

A sink may be dropped at any step and started from any state that it ever saved, in this process or after a power loss,
while its old instance is still writing. Acknowledged output must survive all of that, and a state folder from a backup.

## Is a saved state still true?

A length isn't enough: another attempt may have staged other bytes of the same length. So a state holds a CRC of its
prefix. Reading the prefix at each start would cost a whole file for each rollback, and about 150 files when a resumed
root tries its marks one by one. Each staged file therefore keeps up to 2,048 prefixes that it is known to have: one for
each saved state, and one for every 512 KiB that a check reads. A rollback to a recent state reads nothing, and a test
shows that 150 wrong states read the file less than twice.

Numbering attempts instead would need no reading, but says nothing after a power loss, so it would be a second mechanism.

## A state folder that is older than the outputs

The folder can't know what it has forgotten, so the evidence has to be on the outputs. These were weighed:

| Evidence | Verdict |
|---|---|
| A file beside each output | It must go when the run succeeds, and a backup can be restored after that. |
| The output is younger than the run | It mistakes other programs' files for ours, and can't say how much of a staging file is acknowledged. Kept only where there are no extended attributes. |
| A tag in the low digits of the modification time | Every append erases it. |
| An extended attribute with the run, the sink and the acknowledged length | Chosen. It also finds a path written twice across `resume`, so the journal needn't list a tree's files. |

On ramfs, which has no attributes, 32 of the 35 local tests pass. One differs only in its message, and the other two are
the gaps that the manual lists.

Wrong guess: that `append` needs only the run's name, since its length is what is acknowledged. A restored folder could
then make a complete file longer. A "complete" flag fixed that, but refused a shortened file its own bytes, so the
attribute now holds the final length.

## Torn or damaged?

"A bad frame with good ones after it is damage" refuses a healthy journal, because a power loss can keep a later
unsynced page and lose an earlier one. Each frame therefore records how much of the file was durable when it was
written. A bad frame is damage only if a later one vouches for it. Tests cut the journal at every byte and flip every
synced byte.

## Writing one stream fast

A small C program wrote 2 GiB in 256 KiB pieces, three times each way.

| On tmpfs | GB/s | CPU seconds |
|---|---|---|
| One thread, `pwrite` | 2.2 to 2.6 | 0.8 to 1.0 |
| Two threads, `pwrite` | 1.8 to 1.9 | 2.2 to 2.3 |
| A second thread runs `fallocate` ahead | 1.7 to 2.0 | 2.0 to 2.4 |
| Two threads copy into mappings | 1.6 to 1.8 | 2.3 |
| Two threads fault pages in ahead | 1.9 to 2.1 | 2.3 to 2.9 |

Every parallel way was slower and cost twice the CPU, so a sink uses one plain `pwrite`. With its CRC it reaches 1.8 to
2.6 GB/s, which misses a steady 2.5 GB/s for the same reason that the C program does.

| On ext4 | Last sync | Total |
|---|---|---|
| One sync at the end | 270 to 340 ms | 0.66 to 0.81 s |
| `sync_file_range` every 8 MiB (chosen) | 2 ms | 0.52 s |

The sink's 0.6 GB/s on ext4 first looked like that call blocking. But a plain write of the same 4 GiB took 8.1 s and
then 0.8 s on consecutive runs, so the spread is the virtual machine's.

## Object storage

An attempt that continued another's multipart upload would reuse its part numbers, and a frozen engine could wake and
overwrite them. Staging parts as objects and copying them at the end writes everything twice. So each attempt has its
own uploads, and there is no mark inside an object. A lost engine redoes that object.

Two things failed against SeaweedFS. It lists `a/c/e` before `a/c.d`, so keys now pass through a sorting window, and a
restart doesn't trust "list after this key". And it doesn't answer 404 for the parts of an aborted upload, so the check
before a commit also looks for a part.

For the state folder, one object replaced with `If-Match` would be sent whole at every sync. A numbered series made with
`If-None-Match` sends only what is new, and its next free number is the fence. Compaction frees old numbers, so fences
are never removed, and a new root lists again to see that it is last.

## Who owns a path

At first the sink that started first owned its path. That failed a correct run: after a command was redone, the other
branch of an `if` wrote a path that the abandoned attempt had only staged. Refusing the second sink only while the first
is alive isn't enough, since a dropped attempt's last step may still be running. So only a commit takes a path. Until
then the later sink goes on and the earlier one fails at its next step, and the engine ignores the faults of attempts
that it has dropped. The price is that one of two real writers may be acknowledged before the run fails: with two
one-byte `write`s to one path, 100 of 100 runs failed, and 15 left a file.

## What `status` may count

A commit is a journal record and then a label on the staging file. `status` read the record, so after a death between the
two it counted bytes that an old copy of the state folder would replace. The history check saw that in 2 of 2,200 runs.

| Option | Outcome |
|---|---|
| Label first | Wrong. If the record never follows, the run's own folder looks like an old copy, and a command that runs again ends as `diverged`. |
| Show only what the journal has as published | Wrong. That record isn't synced, so a power loss would take back an event. |
| Show what the label covers, and sync the label before the event | Chosen. It costs one more sync for each commit of an unfinished file. |

The first version left `resume` needing bytes that nothing had named, which the check found twice in its next 2,200 runs.
`status` now gives them as `needed_bytes`.
