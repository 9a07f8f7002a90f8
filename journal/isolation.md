# Keeping teams apart

**Problem.** Any submitter could run a command as the service's user, or just `read` a path, and so get every token, secret and run.

**Decision.** Engines stay trusted, and each attempt gets a sandbox. Sources and sinks are checked in the engine. The figures are at the end.

## Where the wall is

A sandbox around each whole engine would cost nothing for each command. But the root needs the service's keys for its state, and an
engine's keys let it forge messages to the root, so commands would have needed a second wall inside. Warm engines also start before their
team is known. For the same reason the kernel can't confine the root's `read`: the root must itself open what the program mustn't.

## Users

As an ordinary user, a sandbox has one id, which is the host's own. It could then read whatever that user may in `/etc`, such as a TLS key,
and images couldn't `su` or `chown`. So only root isolates. The design had a range of ids for each team, with its files owned by those.
Idmapped mounts made that needless: the files stay root's, a sandbox's ids own nothing, and nothing is recorded or ever `chown`ed.

Its mounts and network belong to the machine's user namespace, so no capability inside counts for them. A command is still the guard's
child, by `CLONE_PARENT`, so statuses, tags and cgroups work unchanged. The guard also looks for orphans below the sandbox's first process.

## The network

This was the first choice. `slirp4netns` hid resets, and [a veth pair has replaced it](rule-command-ends.md#the-network).

| Option | Why not, or why |
|---|---|
| The machine's network, with a firewall rule for the ids | `services` listen on loopback, where every other team would reach them |
| A veth pair with NAT | It would be the fastest, but changes the machine's forwarding and firewall, and needs addresses handed out and swept. Not built |
| `pasta` | Not tried |
| `slirp4netns` | It changes nothing on the machine, and the keeper can simply become it |

If it is killed, a command's connections break before any signal could reach it. So an attempt counts only if that process still has its
descriptors at the end.

## Links

A path is checked when its step starts, and a run can save a link at any time. Opening every file beneath a handle would have meant rewriting
storage. A `nosymfollow` mount fails, since `realpath` reads links itself. So a run may have no link that could lead out. Resolving the
target isn't enough, because `a/..` changes its meaning when `a` becomes a link.

## Figures

From a debug build, on 32 cores with a load of about 43. Fifty runs of `true`, one after another, took 62, 70 and 58 ms each in sandboxes. One download of
500 MB from the same machine ran at 202 MB/s in a sandbox, and at 942 MB/s outside. Streams don't take that way, since the engine carries them.
