# From a push to a pending status

The target is one second. `python3 bench pushes` pushes to a real Gitea, and a relay notes when the hook and the status pass. Time starts when
`git push` returns. These are medians of ten pushes, with the worst in brackets, from a `release` build without LTO on an idle machine, with the
three rows at once.

| Gitea's queues | Files of 10 kB | In all | Until Gitea sends the hook | Offshoot | Gitea takes the status |
|---|---:|---:|---:|---:|---:|
| Its default, on disk | 50 | 3.58 s (4.35) | 3.31 s | 0.23 s | 0.04 s |
| `TYPE = channel` | 50 | 0.49 s (0.51) | 0.22 s | 0.22 s | 0.04 s |
| `TYPE = channel` | 10,000 | 1.67 s (1.84) | 0.22 s | 1.40 s | 0.04 s |

The largest part is Gitea's own queues, so the manual gives that setting. A hook that is lost with them in a restart is made up for by polling.

**A tree of 100 MB misses the target.** A run is accepted only once its commit's files are archived, cut into parts and saved, which takes about 12 ms
for each MB. Sending "pending" before that was considered, and not built. No row would stand behind that status, so a crash could leave it for ever, and a
slow replica could send it after another's "success". Accepting the run first, and filling it in afterwards, would be right, but changes the queue.
