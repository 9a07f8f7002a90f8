# The rule for how a command ends

## The problem

Three timers said that an output was whole. A daemon that left kept files alone for a second was killed, and the step passed. So was one that held `stdout`, at once. Output beside a full disk was
held for 2 s, and then used. And the words `No space left on device` in a log blamed the disk, so a test that printed them ended the run.

## The rule

No timer ever says that an output is whole. Timers may only fail a step.

| Output | The fact |
|---|---|
| `stdout` or `stderr` that is read | The guard holds a reading end, and the kernel says that no writer is left. The list of processes only gives the message its name, so a descriptor that is in flight in a socket counts too. |
| Kept files | No process is left, or the command says `daemons: true`. `cache_folders` count as kept, and `reports` don't, since no result rests on them. |
| Output that is used at once, beside a disk without its reserve | Status 0. The disk is looked at before each batch, and before each file of `emit`. A full pipe ends the attempt as `over_limit`. |

The engine's timeout held a writing end of each output, to see whether it was full, so no such pipe could ever close. It now opens one for a moment.

## What stays

- **The half second in which a process that is running may still open its pipe.** It is asked only once no output can be written, and decides whether to kill a reader or wait for it.
- **The lone `sleep` of a killed watchdog** is no job. If it holds an output that is read, it now fails the step like any holder.
- **A job in a step that keeps and reads nothing** is killed at once, as before.

## The network

`slirp4netns` ends a sandbox's connections and makes them anew. On 0.4.0 it turned 5 resets of 5 into clean ends, so `curl -f` saved a cut file. Each candidate then got 1,872 connections, of 0 to 40 MB, up and down, with
quick and slow receivers. An upload ended with a half-close, and waited for the server's checksum.

| Carrier | Resets passed on | Wrong or stalled | Closed |
|---|---|---|---|
| `slirp4netns` | None | None | Yes |
| `pasta`, as in Debian 12 (March 2023) | 28 of 28 | 134 of 936 uploads got no right answer | No. A sandbox that sent from UDP port 8125 then got what the machine sent to 127.0.0.1:8125 |
| A veth pair with `nft` (chosen) | 5 of 5 | None | Yes |

A relay of our own behind a TUN device would leave the machine alone, but would be a few hundred lines of packet handling as root. It wasn't built.

What closes a sandbox is in its own namespace, so a reload of the machine's firewall can't open it. Three things had been closed only by the relay's nature, and have rules now: 127.0.0.0/8 through
`SO_BINDTODEVICE` where `route_localnet` is set, source ports below 1024, and the choice of a source port on the machine. Name servers that a sandbox can't reach get a stand-in, which also ends
[sandbox-skips-local-name-server](bugs/sandbox-skips-local-name-server.md). A closed socket keeps its namespace until its bytes are sent, so the wait for unsent bytes went.

Answers come in on the machine's own interfaces, and the first two versions made those forward, with a rule against other traffic. A flush of the firewall removed the rule, and left the
machine a router. A routing rule would outlast the flush, but can't let a later Docker's answers through. So nothing of the machine's is made to forward now: the table sends a copy of each answer
to its sandbox, with `dup`, and drops the original. That goes with the table. See [flush-leaves-machine-a-router](bugs/flush-leaves-machine-a-router.md).

The price is on the machine: one table, and a firewall that must let sandboxes out and their answers in. `--isolate` refuses to start beside a chain whose policy drops them. It can't see
`iptables-legacy`, or a chain that ends in a rule that rejects, as `firewalld`'s does. There a sandbox's connections fail. All of this was tried in private networks only, and not beside Docker.

Forty commands one after another took 3.49, 3.37 and 3.51 s in a debug build, and 2.26, 1.78 and 1.85 s in 0.4.0's release build. So a sandbox starts up to 40 ms later, for five runs of `ip` and `nft`. Two hundred at a width of
40 took 3.4 s and 3.3 s. The machine had a load of about 70.

## What it deleted and cost

The judgement of readers by processor time and quiet, the pass for an idle one, the search of logs, and `HOLD_MAX`.

A step that leaves a holder or a daemon now takes `--grace` and fails, with what to write. The guard has a descriptor more for each output that is read. A `repeatable` or `check: false` command can't
stream more than a pipe's worth on a disk with under 1 GiB free. A request that is refused whole on a disk with its reserve now passes for the command's own failure, whatever the log
says: see [silent-refused-write-caught](bugs/silent-refused-write-caught.md).

## Tried independently

By a model that hadn't written it, on a busy machine. Twenty-four scripts with daemons and jobs, with and without `daemons: true`, and seven commands on a tmpfs of 32 MiB gave no cut output. Three things were mended:

- [flush-leaves-machine-a-router](bugs/flush-leaves-machine-a-router.md). Before and after, a sandbox made 362 exchanges beside a firewall whose three chains drop by default: uploads with a half-close, downloads,
  resets, refusals and UDP with fragments, half of them across a hop with an MTU of 1,300. All were right. One download took 1,613 MB/s with forwarding, and 1,421 MB/s with `dup`. A bridge as the machine's interface worked too.
  No real network card, Docker or `iptables` was tried.
- [endless-command-waits-for-status](bugs/endless-command-waits-for-status.md). The minute also fails a sound, long command on such a disk, which can give a `timeout`.
- [endless-holder-never-fails](bugs/endless-holder-never-fails.md).

Another model then tried those mends. Through `dup`, 800 MiB each way came whole from two neighbours while other sandboxes started, as did resets, refusals, and twelve transfers with 2% of the answers dropped. The machine's
loopback and a link-local server stayed closed, and the machine routed for nobody, also after a flush. Two things were found: [busy-process-spends-holders-grace](bugs/busy-process-spends-holders-grace.md), and
[sandbox-loses-jumbo-datagram](bugs/sandbox-loses-jumbo-datagram.md).
