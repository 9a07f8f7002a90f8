# The scripts that first showed the bugs

A script that passed on 0.4.0 must go on passing, unless one of the twelve rules outdates it. Those that aren't in `checks/cases` ran on a release
build of b68a742c, which has all twelve, on a machine with a load of about 100. **None showed a regression that no rule accounts for.**

| | Scripts | Pass | Outdated by a rule | Fail on 0.4.0 too |
|---|---|---|---|---|
| Later finds | 402 | 375 | 27 | 0 |
| The first reproductions | 102 | 99 | 1 | 2 |

In 23 of the later finds and four of the first, the hosts' token files were given folders of their own, as [the rule for secrets](rule-secrets.md) demands.
They count as passes. The scripts of bugs that were open in 0.4.0 weren't run.

## Outdated, and passing once adapted

| Rule | Scripts | What they meet | Adapted by |
|---|---|---|---|
| [Checkpoints](rule-checkpoints.md) | Eleven named `checkpoint-*`, `drain-starves-checkpointing-reader`, `half-removed-checkpoint-saved`, `outage-in-restore-drops-checkpoint`, `replaced-root-spoils-checkpoint`, `thaw-loses-next-checkpoint` | `checkpoint` is refused | `checkpoint_files`, and a call after each save. Two wait for the log's new words, `saved number N` |
| [Scripts](rule-scripts.md) | `sh-kill-misses-pipeline` | A background pipeline beside `kill %1` is refused | `> >(tee log)`, as the message says |
| [Secrets](rule-secrets.md) | `lost-replica-keeps-write-lock` | Its proxy looks for a parameter, which is now encrypted | Looking for the idempotency key |
| [How a command ends](rule-command-ends.md) | `writer-killed-at-exit` | Its daemon holds `stdout` | Redirecting that, as the message says |
| [Stores](rule-stores.md) | `s3-kms-late-part` | Its mock gives a part an ETag that isn't its MD5, and doesn't say that KMS is in use, as Amazon's answer does | Sending that header. The setting that the message names works too |

## Outdated for good

| Rule | Scripts | What happens now |
|---|---|---|
| [Restores](rule-restores.md) | `move-drops-checkpoints`, `move-of-restored-queue-repeats-once`, `moved-run-cancel-skips-finally`, `moved-run-download-stale`, `second-move-overwrites-state` | The move is refused, and names the open runs |
| [Restores](rule-restores.md) | `restore-reverses-group` | The forgotten run's key is refused, and names its state |
| [One version](rule-one-version.md) | `killed-producer-ends-stdin` | **It shows again.** `resume` refuses the longer input, and with none it takes the saved part for the whole |
| [How a command ends](rule-command-ends.md) | `large-refused-write-caught` | **It shows again.** On a disk with its reserve, `try` catches a refused `fallocate`, whatever the log says. That is [a known limit](bugs/silent-refused-write-caught.md) |

The last two are what their rules cost.

## Failing on 0.4.0 too

- `keep-going-memory` didn't write its 70,000 files within its 50 s. With them in memory it passes, with a peak of 42 MiB (37 on 0.4.0) of the 64 allowed.
- `s3-one-at-a-time` took 16 to 17 s for uploads that may take 5. The first upload to a new SeaweedFS took 13 s of that. After one such, both builds pass in under 4 s.

## An earlier check

On a debug build of d840a0d1, 514 of the 520 scripts of fixed bugs passed unchanged, and none showed its bug. The other six met deliberate changes, and the five
that were adapted passed. Of the 154 tests then in `checks/open-bugs`, 145 showed their bugs, and five more once they were mended.
