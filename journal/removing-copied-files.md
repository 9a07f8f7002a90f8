# Why small files fell to 0.44 of their rate

## The cause

[The rules](costs-of-the-rules.md) made `command-files` 3.5 s slower, for only 1.9 more CPU-seconds. The first guess was the copying of writable `files`. That takes a
few tenths of a second. Events showed the time going *after* the last output was acknowledged: 22 s on a busy disk.

The row's scratch folder is on disk, though its files are in memory. A command now has copies, and its folder is removed before the run ends. The store's sync had written those copies out, and this
disk is mounted with `discard` and has no journal, so each removal waited for the device. 0.4.0 moved the files back to the store, and removed nothing.

| Removing 11,100 small files, on a busy disk, once each | Not yet written out | Written out |
|---|---:|---:|
| One process | 0.7 s | 27.5 s |
| 8 | 3.0 s | 3.0 s |
| 32 | 0.9 s | 1.9 s |

## Options

| Option | Verdict |
|---|---|
| Lend the files again | It drops the rule. |
| Sync only after the copies are gone | A long command would then wait for a sync that now runs beside it. |
| Leave the removal to a later run | A run promises to leave nothing. |
| **Remove on up to 16 threads** | Chosen. `remove_tree` lists up to 4,096 names, shares out the files, and then removes the folders. A tree of up to 128 files starts no thread. |

In three runs in turn on an idle machine, `2c2d6f76` gave 4,350, 4,309 and 4,746 files a second, and `084d986f` gave 7,001, 8,307 and 9,407. CPU time was the same, at about 12.4 s.

That isn't all of the loss. In a second sitting, 0.4.0 gave 10,625, 10,314 and 10,971, and `52d90ca6` gave 7,980, 7,664 and 7,607. So it is at **0.72** of that rate, for 2.7 CPU-seconds more.
The copies must still be made, written out and removed.
