# lost-hits-found-one-by-one

Status: open
Class: C
Group: 15
Summary: If many hits that one command reads are dropped or evicted from the cache meanwhile, it can start again for each, and with a small spool their commands run many times.

Found by a model. It came with [hits that travel by reference](../hits-by-reference.md).

**How it shows.** One command on another engine reads a `concat` of many hits from a cache in a bucket. All the entries are dropped
while it waits. Each hit has 2 MiB, and each row is one run:

| Hits | Options | Starts of the reader | Runs of the cached commands | Redone |
|---|---|---|---|---|
| 24 | `--memory 64MiB` | 17 | 36 | 0.4 GB |
| 24 | `--memory 64MiB --spool 8MiB` | 19 | 233 | 0.5 GB |
| 100 | None | 3 | 97 | 0.5 GB |
| 100 | `--memory 64MiB` | 35 | 101 | 4.0 GB |
| 100 | `--spool 8MiB` | 10 | 463 | 1.7 GB |

All of these succeeded. Each line named its command and attempt, and every byte of the output was right. The last two rows used MinIO,
and the others SeaweedFS. With SeaweedFS, the last row's run was cancelled to spare the disk, after 39 starts and 1,445 runs.
Its scratch folder had 763 MB by then, and the cache had once given no answer in time.

**Cause.** A loan is found to be void only when a reader comes to it, and that says nothing of the other entries. So each loss starts
the reader again. The start of the `concat` must then be read again, and what the spool no longer holds of it is probably made again.

**Tried.** Nothing. The root could look for all the entries that it has lent from, once one of them has gone.

**Test.** `checks/open-bugs/tests/lost-hits-found-one-by-one` is expected to fail. It gives no verdict if the run fails or a byte is wrong.
