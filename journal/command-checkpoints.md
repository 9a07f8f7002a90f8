# A command carries on from its checkpoint

## The problem

Four jobs of 40 one-second steps lost 32 steps whenever one job's machine died or was drained. `cache_folders` saves only after
a success, and `emit` gives files that no later attempt gets back.

## Where the checkpoint goes

| Option | Why not, or why |
|---|---|
| A stream to a hidden sink | It would be in its command's group, so the very loss that it is for would take it back |
| The state's mirrored `data` folder | A new root downloads all of that before it starts, and it counts against the spool |
| The cache | It is trimmed by size, shared between runs, and absent with `--no-cache` |
| Packs of 1 MiB beside the state, round the core (chosen) | A checkpoint is never needed, so no rule of recovery bears on it |

The core gives only the *basis*: a hash of the command, its path, its blocks' stamps, and the end of each input with its stamp.
Matching prefixes of piped inputs, as dormant attempts do, would let such a command stream. It wasn't built: waiting for the ends
is one rule, which `cache` already has. A basis is worth nothing if the producer runs again, so the planner settles all that such
a command reads, with the mechanism that it has for gates.

## Where in the output a checkpoint falls

[The rule for checkpoints](rule-checkpoints.md) has since replaced the renames of this section.

A rename is heard of after the fact. Counting the pipe's bytes then would repeat lines, and the last count before it would lose
some. inotify reports writes to a pipe in order with renames, but without lengths, which settles the place unless the command
printed just before the rename too. Such a checkpoint is passed over, never guessed.

Thought through and dropped: a seccomp notification for each rename needs `no_new_privs`; `F_NOTIFY` with `SIGSTOP` misses other
process groups; a pipe in packet mode loses its packets when `/dev/stdout` is opened again.

## What failed

- The first version stopped listening while it linked a folder, for 50 ms. A script with no pause then had two of three checkpoints
  passed over. It now listens throughout, and looks again once the command is gone, when every write has surely been reported.
- It fetched the checkpoint while laying out its files. But a successor is laid out while the drained attempt is still in its
  grace, so it fenced that attempt off just before its last save. The fetch now follows the leave to start.
- The simulator found that the recorder offered such a command for dormancy while it still waited for `stdin`.
- The history check found engines that stayed for 6 s after a freeze past their lease. On waking, one offered a command that its guard
  had killed, and lay dormant, since the log line about a checkpoint was never confirmed. Nothing is offered after the lease now.

## Grace and notice

A drain cut `--grace 30s` to about 9 s, because a released engine has no parent to renew its lease. Granting it the whole grace at
once would let it outlast a dead root's successor, which waits only one lease. So the root renews it, a lease at a time, and holds the
next attempt as long.

Nothing tells whether a command will finish within a notice, unless it has `expect`. So all work on until a grace is left.
