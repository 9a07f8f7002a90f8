# A run has one state, and its root checks its right to act

About 80 bugs came from restores, moves and groups. Each fix guessed from a time of birth, or from what one database still knew, whether a
run had gone on elsewhere. The rule: **a run has one state, and its root checks its right to act at the moment of acting.**

## Groups

The record holds the group, the run's number and where the group's note is. Every root reads the note as it starts, and before each `once`
or `live` claim. So a resume by hand, by URL or from a restored queue passes the same check.

- **The note is a folder of entries, and not one object.** A supervisor and a `--supersede` both write it, and a late write of the earlier
  run would have taken the later one back. A conditional replacement isn't on every store. An entry is only ever added, and a later run removes it.
- **The number is a time in microseconds,** raised above the last in the database and the note. A count was dropped on paper: after a
  snapshot's rollback it starts again, and a target that checks `OFFSHOOT_FENCE` would then refuse every new run. It also gives 0.4.0's rows a number
  with no migration of data.
- A claim is refused by cancelling the run and failing only that claim's commit. Failing the journal would have told `finally` "failed", and kept its
  outputs from being saved.
- An empty note is a refusal, since the service writes the run's own entry first.

## Seals

Every local state is sealed as it is made, with no sync of its own, and one without a matching seal is a copy. A state in a bucket is sealed
only if its run has a use for that, since it takes three requests. With a `once` or `live` command, that is before its first save.

A queued run has no state, and an approval's answer leaves none that a backup would lack. So a queue without replicas has one seal, which replaces
the seal of each queued run and the dating of `lock`. It is renamed, and not made anew, so that it works on a full disk. A restored run fails with
no `finally`: the original may have run that, and a second one would report a failure over a success. Its runs leave the queue without
a place, since taking one would make each run of a group supersede the one before, and leave only the last to be resumed.

The journal's length is compared before each append too. A backup that is copied over the file makes it shorter, and the next append would
give it its old length again, with a hole. The look each second stays for a service without replicas, since no cancel reaches a root whose
folder has been replaced.

## Moves and keys

A move copies reports and a packed download, and no journal. The first test of a refused move found that merely opening the old queue encrypted
0.2.0's plain secrets with the replicas' key, so that the service couldn't go on without them. It now uses the folder's own. A move also
closes each group's local note, since a state that stays behind would never hear of later runs.

A key's note is written before its row, so a note without a row may be a request that was cut short, which must be accepted. The key is refused
if its run has left a trace: a root, a place in a group, or a cancel. A note of each acceptance would have cost every run one more request, to refuse
only runs that have done nothing.

## What can't be fixed

A rolled-back disk and a woken command. For those there are the bucket as a witness, `OFFSHOOT_STEP_ID` and `OFFSHOOT_FENCE`. A step's id leaves out
the keys in its path, which change with the attempts that it rests on.

## What went, and the cost

`storage/src/copying.rs`, `Mirror::overwriting`, `hand_over`, the dating of locks, `run/src/tenancy.rs`, a run's home, the packing of outputs at each
ending, and the revival of keys with its reordering of groups.

- Each append to a journal has one more `fstat`, and each commit a `stat` and an `fstat`.
- A run of a group lists its note as it is accepted, twice for each root, and once for each claim.
- A service without replicas has one more transaction and one sync of a folder for each root, cancel and answer. Those that come together share them.
- A moved run has no details in `status`, and can't be reused. An expired run's staging stays if 0.4.0 left it without a seal.

## Tried independently

On real processes and a busy machine, with 0.4.0 as the control.

- **Hot backups,** put back with six sets of `rsync` options, after a kill and after a clean stop: no `once` command ran twice in the 12 trials, also after resumes.
- **`--supersede` with the bucket paused** for 2 and 6 s, as the older run reached its claim: that never deployed. Nor did a root that was resumed by hand.
- **Disks.** Restarts kept open runs on tmpfs, ramfs, overlay, bindfs and ext4 with no times of birth, and so did new mounts of the last three. A new mount of
  a FUSE disk that numbers inodes afresh counts as a copy, and so does `chown -R` on bindfs. Both fail by name, and the manual now says so. A reused inode
  [hid a restore](bugs/restored-seal-reuses-inode.md).
- **Upgrades from 0.4.0** with open runs and groups. SQLite lost nothing and saw no copy. A rolling upgrade on PostgreSQL [gave a group's last run no
  root](bugs/upgraded-group-run-gets-no-root.md), and [let an older run deploy](bugs/rolling-upgrade-deploys-old-run.md). So each read of a replicas' note
  by a root is now two requests.
- **A move that failed** after 32 of 37 runs, a resume, and a second move: every run and both downloads that were tried arrived. A row from the first try
  keeps its old `superseded_by`, which only shows, since a moved run can't be resumed.
- **Step ids** of 18 steps, in nested `each`es and a recursion, stayed distinct and the same through retries, three killed engines, a killed root and a resume.
  Those of `finally` are new under each root, as its steps are.
- **`unsealed-restore-repeats-once`:** a state of 0.1.0 that was copied over itself deployed twice under 0.4.0. Now it is refused. Its test fails
  if a missing seal is let pass.
- The first [`--again` after a restore](bugs/restored-run-ignores-first-again.md) was dropped.
- No test of moves failed without `has_gone_on`, which guards against `second-move-overwrites-state`. `the_move_of_an_older_backup_overwrites_no_later_outputs` does.
