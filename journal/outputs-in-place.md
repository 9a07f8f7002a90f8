# Putting outputs in place without harm

Ordinary use showed that sinks were safe against crashes and careless with everything around them. A failed run left
hidden files in a web root. A clash of paths was reported after the old file had gone. A replaced file lost its group and
ACL. A volume below the output folder stopped a tree half way, for good. Two runs mixed their files with exit code 0.

## Where to stage

| Place | Verdict |
|---|---|
| Beside the output, as before | A failed or killed run leaves it there, and later runs mustn't remove it. |
| Beside it, and moved away when the run fails | A killed root moves nothing. |
| In the state folder | Tidiest, since removing the state removes it. But restoring the state from a backup would then take acknowledged bytes back, along with all evidence of them. |
| The same, with the evidence as attributes of the output's folder | ext4 has one block for them, about 45 sinks' worth. A CRC also tells only afterwards that a replay differed. |
| A hidden folder beside the state folder (chosen) | Every copy of the state finds the same one, so the labels and locks work unchanged. The price is that `rm -r STATE` leaves it. |

A file is made beside its output and moved to the area at once. That one step gives it the folder's setgid group and
default ACL, shows that the folder can be written, and shows that a rename joins the two. Comparing device numbers would
have missed bind mounts and project quotas. The commit tries the same rename for each folder with an empty file, whose
mode also tells what the umask or the default ACL allows there.

Wrong guess: that a root need look for areas only as it opens. The test with two roots failed, since the second didn't
see an area that the first made later, and renamed its own empty file over the first one's.

## A clash that shows late

Paths are values, so no check before the run finds them all. The driver used to hold each commit for up to a second while
sources started, which won one race and lost every clash behind an `if`. Putting the old file back would take an
acknowledged output away. So each replaced file gets a hard link in the area, and the clash's message names it. A clash
that arrives while a commit is syncing still stops it, which covers most of what the hold did.

The old and new outputs now need room together. Dropping kept files on a full disk was weighed and rejected: the run
says where they are, and the user decides.

## Two runs

A lock on the folder would refuse runs that write different files in it, and wouldn't outlast a failed run. Outputs
already carry their run's id, so the journal now lists what was published, and the run checks that list when it ends. If
two runs both succeed, each saw all its files as its own after its last write, so they didn't interleave. Checking only
at the end let the slower run spoil the faster one's files before it failed. So it also checks before it replaces a file
that another run wrote after it began.

The journal lists what was read in the same way. A mark can hold a small source's whole content, so after `resume` the
file was never opened again: an edit went unseen, and so did the claim that kept a sink from writing over it.

## System calls that fail

`faults::system_calls` has `strace` fail one call, or kill the root at it. It found no wrong output, but these:

- `exists()` and `is_ok_and` turned an I/O error into "holds no run", "has been changed or removed" and "File exists".
  Reading for more of that kind found a failed listing that would have counted unprinted `stdout` as printed.
- A root that could accept no more connections waited for ever, and said nothing.
- After a failed sync, a sink's "a newer attempt has taken this sink over" could overtake the true cause.
- A start that failed removed its journal first. If the rest then stayed, neither `run` nor `resume` took the folder.
- A staging area or a scratch folder that couldn't be removed was left in silence.
- An engine that once failed to lock its commands' folder had it cleared away by another run.

Failing every `write` was a mistake in the test: tokio panics if it can't write to its own eventfd, which no disk causes.

## What it costs

Whole runs on tmpfs, three of each in turn, on a machine that was busy with other work. So these are CPU seconds. "After"
also has the times and folder modes that trees gained in the same period.

| Case | Before | After |
|---|---|---|
| 200,000 one-byte files, new | 8.9 to 9.1 | 11.5 to 12.3 |
| The same, over old ones | 10.4 to 11.0 | 20.1 to 20.9 |
| 3,000 one-byte `write`s, new | 0.9 to 1.6 | 1.6 to 2.1 |
| One file of 500 MiB | 0.6 to 0.7 | 0.6 |

A replaced file costs about 50 µs more, for its ACL, its second name and that name's removal.
