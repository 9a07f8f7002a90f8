# finished-items-swamp-root

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 0.5.0. 2,000 quick commands that each kept 1.5 MB took the root to 227 MiB under `--memory 128MiB`, and it spun for minutes.
- **Cause.** An item that had exited left the width, and each engine could have 48 such items whatever their size. Each then got the smallest window, and went to the spool and back in tiny pages.
- **Fix.** Beyond three times its width, an `each` starts an item only if those under way fit in half of the buffer, by the size of the joined ones. Finished items give their frames up before streams lose their buffer. See [the design](../kept-for-each-item.md).
- **Cost.** With large outputs, a pool's lanes have about two items queued or returning, where they had up to 48.
- **Test.** `quick_commands_do_not_run_far_ahead_of_their_large_outputs`.
