# The last checks, on 5c47ee55

An optimised build, on 32 cores that other work kept at a load of 120 to 350. No regression was found, and no loss, wrong answer,
leak or repeated `once` command beyond the known ones. Nothing could be run on a quiet machine.

## Seen once each, and not explained

- **Memory.** `checks/memory --seeds 773299644` reached 79 of 64 MiB. Four repeats gave 45 to 49, and one on an earlier build of
  0.5.0 gave 46. Its main part is 166 items of 1.8 MB through `gzip` and `zstd`, on `pool(size: 2, slots: 200)`.
- **Two attempts overlapped** in 1 of 51 cut-offs of `short-listing-overlaps-attempts`, at a load of about 225. By how much wasn't
  recorded. In timed repeats, the next attempt began only 0.01 to 0.3 s after the last write of the first. Promise 5 needs the guard
  to get to run, so a starved guard would explain it.
- **`thread-limit-aborts`** had one run, at a limit of 20 processes, that hadn't ended after 10 s. Another 85 runs, 43 of them at that
  limit, all ended within the 30 or 40 s that they were given.

## The outside cases

Of 758 (656 for bugs, 102 for older faults), 620 pass as they are. The other 138:

| Count | What they are |
|---|---|
| 45 | Open in `journal/bugs`. 43 show, 8 of them only in a copy that follows an upgrade step. |
| 8 | Limits or the contract: `failed-folder-keeps-credentials`, `false-end-if-guards-child-killed`, `seaweed-glob-misses-folders`, `shutdown-exit-zero-is-result`, `woken-machine-deploys-out-of-order`, `large-refused-write-caught`, `head-never-stops-fallible-input`, `killed-producer-ends-stdin`. |
| 35 | An agent's token shares its folder. All pass with a folder of its own. Two also needed `--teams-trust-each-other`, and `wide-shared-stream-loses-engines` passed with 400 engines: with 2,500 its control timed out. |
| 20 | `checkpoint` no longer compiles. All pass with `checkpoint_files` and a request after each save. |
| 6 | Other documented changes. Each passes in a copy that follows the change: `sh-kill-misses-pipeline`, `writer-killed-at-exit`, `give-back-overlaps-frozen-engine`, `unsaved-log-trusted`, `oversized-served-run-waits`, `key-shared-across-teams`. |
| 9 | Now refused by name, as documented. Five move a queue with open runs, and two repeat a forgotten run's key, so they have nothing left to test. The controls of `each-skips-unchecked-items` and `resume-waits-on-open-pipe` do what the refusal says, and pass. |
| 9 | The case's set-up no longer works. Each passes in a copy: see below. |
| 6 | Out of time. See below. |

The set-ups:

- `resume-deletes-new-folder`, `taken-output-blocks-resume` and `two-runs-mix-folder` couldn't catch a run among its renames. The copies make the folder first.
- `approved-run-never-woken` and `outage-drops-finally` wait for a `submit` that keeps trying while the service or its store is away.
- `lost-replica-keeps-write-lock` looks on the wire for a parameter, which is now encrypted. The copy uses a label.
- The mock of `s3-kms-late-part` doesn't name the encryption in its answers, so its ETags are taken for MD5s. The copy's does.
- `item-waits-for-endless-producer` needs a reader outside its `each`, as its entry says.
- `s3-one-at-a-time` times SeaweedFS's first 15 s, in which that holds up puts. The copy waits them out.

Those out of time were run again, but still beside other work, so their speed is unchecked. `unread-events-hold-large-finally` passed
unchanged, and `own-folder-backup-entry-per-file` on a tmpfs. With longer time limits, `graph-results-fill-memory`,
`worker-answer-outside-budget`, `thread-limit-aborts` and, on a tmpfs, `keep-going-memory` passed.

Some cases that need old releases used debug builds of them. All 19 programs that must run unchanged pass `offshoot check`.

## Installing

`cargo install --locked --git` built 90fc1b04. `packaging/build.sh` made a tarball and a Debian package of that binary, which were
installed with `tar` and `dpkg --root`, and not with `apt`. Each of the three ran `examples/hello.flow`, and gave the outputs that
`docs/getting-started.md` shows.

## Jobs of `.ci/full`

By hand, with the seed 773299642. None was shortened.

| Job | Result |
|---|---|
| `fresh-meaning` | **Fails:** 1 of 3,000 programs differs. |
| `fresh-memory` | **Fails:** 1 of 40 programs passed its limit, as told above. |
| `stalls` | 300 runs and 567 faults, with no violation. |
| `fresh-replicas-with-hosts` | 153 runs, with no broken promise. |
| `open-bugs` | Passes: 80 of 86 show. |
| `soak-lost-each` | 37 of 64 MiB. |
| `soak-lost-graph` | 54 of 64 MiB. |

The difference in meaning, at the seed 773301003, is the interpreter's fault. An `each` with no command divides by zero, and is
named only in an `after:`. The manual says that this waits for the stream's end, and the binary fails the run. The interpreter
never works the stream out, and expects success. It isn't mended.

Three open bugs' tests gave no verdict, since their set-ups are now refused: `forgotten-run-cannot-return-by-url`,
`move-refuses-repeated-key` and `tar-restore-blocks-download`. The first two meet 0.5.0's documented refusals, so their entries may be
out of date. `logs-wrong-after-take-over`, `thaw-window-loses-attempt` and `wait-fails-restored-success` didn't show.

## Not run here

- The rest of `.ci/full`: the fresh simulator, `fresh-history`, `fresh-upgrade-*`, `fresh-replicas`, `fresh-promises`, `soak`, `limits`,
  `repeats-*`, `mutants` and `cross`.
- The README's two commands on a fresh clone.
- Any commit after 5c47ee55, but for the installation.
