# Files as a collection

## The problem

Nothing could sort, group or batch files, since a body is never held whole. The only way to work on 20,000 frames in
batches was a `read_files` for each batch, and each of those listed the whole folder and was checked against every earlier
glob: 94 s against a shell's 12.

## How an item holds files

| Option | Why not, or why |
|---|---|
| A file is a handle, and so a plain value | A handle must outlive engines, so every body would need a durable home and a count of its readers. |
| A batch is one packed body | Times would enter digests, and whoever unpacks would read every byte. |
| Nested `FileStart` and `FileEnd` | Every step that counts files, such as those of `try`, would have to know of depth. |
| A *parcel* (built): an empty file that carries the item's value, and then its files | It is an ordinary stream of files to streams, cuts, checkpoints and `_fetch`. Only `each` and the adapter for headers count a parcel's files. |

Only the last was built, so the rest is reasoning. One adapter, `keeping_files`, gives the built-ins for values each file's
record, and puts the files back behind whatever comes out. So `sort_by`, the joins, `zip`, `enumerate`, `batches` and
`flatten` have no code of their own for files.

The adapter keeps whatever bodies it is given on disk. For `read_files` those are [locators](locators.md), so a body is
read once, by the item that needs it. A command's output comes to the engine that sorts: a built-in can pass a
[reference](references.md) on or drop it, but can't keep it for later.

A `size` must not depend on whether a header happened to have it. The compiler puts `_sized` before a step that reads it,
and only there, since a file that has no size yet must then wait for its end.

## A glob for each item

A plain name is looked up, and claimed in the table on disk. For a pattern with a fixed start, the folder's sorted names
are kept between walks, within 8 MiB, once its time is two seconds old. A pattern that starts with a wildcard still lists
the folder each time.

## Measured

`python3 bench frames`, built without LTO, on 32 cores with a load of 60 to 125 from other work.

| Row | Result |
|---|---|
| 20,000 frames of 100 KB in batches of 100, four at a time | 8.6 s against the shell's 4.9: 1.74 times, and 2.03 at worst. With a script that sorted its own names it was 1.31 to 1.55. |
| The same on 20,000 and 200,000 small files, one run | 2.6 and 30 s |
| A `read_files` by name for each, one run | 6.7 and 60 s |
| The same with a wildcard, one run | 4.6 and 71 s |

The target of 1.2 times the shell is not met here, and no idle machine was tried. The shell reads its frames in place. A
command gets copies: in a profile, 10% of the processor time was on the threads that read them, and 18% on those that lay
them out. Both count against an item's place in `width`. Laying out the next batch ahead, as a pool does, is the thing to try.
