# `cache_folders`

## The problem

A one-line change to ripgrep took 1.6 s in a shell and 35.6 s in a command, which starts with no `target`. That folder has
430 MB, so carrying it each way would cost more than the build. Only roots can reach the cache.

## How it travels

Only the last was built.

| Option | Why not |
|---|---|
| Streams and errands, as for `cache: true` | What to send depends on what the engine has, and a graph has no cycles. The folders would also join groups, and be copied and replayed although they are never needed |
| Only a copy on each machine | Nothing for a new host or a pod, and "the last success" would differ between machines |
| One object for each file | `node_modules` would take tens of thousands of requests |
| **A manifest and packs of 1 MiB in the cache, a copy on each machine, and questions to the root that go round the core** | Kept, until [versions](folder-versions.md) replaced the manifest and the packs |

The manifest alone says what is right. A machine's copy is compared with it by hash, and a file is hashed again only if its
inode, length or either time has changed. So a failed or killed command needs no undoing. A pack that is under half alive is
written anew, and a save removes the step's other packs. Otherwise a bucket, which drops its oldest objects first, would lose the
dependencies and keep the garbage. A save lists the packs and sends again what was evicted.

## Times

Dating a changed input after the newest kept file fails if that file is from a clock that is ahead: `make` rebuilds the object,
which is then older than the program, and doesn't link. So it is the future times that move, back to just before now and in
their order. "Now" is the file system's clock, which is coarser than the process's, or an output could seem older than its input.

A link that leads elsewhere counts as an input that has gone, since tools go by the time of what it leads to. An input that the
command rewrote is recorded as changed.

A trial with `make` shipped the old program after `CFLAGS` in `env` had changed, and `cache: true` would have filed it under the
new flags. Starting empty would throw away `node_modules` and every dependency whenever a commit's name is in `env`, and folders for
each command would fill the cache with copies. So the manifest has a keyed hash of the command and `env`, and when it differs every
input is dated now. The price is that a step whose `env` differs in every run rebuilds its own sources each time.

## The same path

A mount namespace would give any number of commands one path, but most containers allow none. So the path has the step's key in it,
and attempts at one step on one machine take turns. The key is salted by the cache, so two projects with a `ci.flow` don't meet.

Without `same_path`, folders first came back at any path. That gave [wrong answers](bugs/overlap-tests-other-commit.md), so the path is now
part of what they are filed under. One manifest that notes its path would be less to keep, but runs that overlap would then replace
each other's, and start empty about every other time.

## Measured

ripgrep 15.2.0, `cargo build` with one line changed each time, in turn with a shell. A release build without LTO, on one machine
at load 80 to 90 on 32 cores, with everything on tmpfs. The command is on a second engine.

| | Shell | Through a command | Fetched | Sent |
|---|---:|---:|---:|---:|
| From nothing | 14.0 s | 12.3 s | 0 | 82 MB |
| One line, five times | 1.4 to 2.6 s | 1.4 to 2.1 s | 61 kB | 6 to 13 MB |
| One line, on a machine that is new | 1.1 s | 5.1 s | 94 MB | 26 MB |
| The next line there | 0.9 s | 1.1 s | 76 kB | 12 MB |

A venv and 60,000 small files, 150 MB in all, added under 3 s when unchanged, in 75 MB of memory. Their manifest of 5 MB was
fetched each time, as the 61 kB above was, so a machine now keeps a copy of that too.

The target was 2 s plus twice the shell's time. It wasn't measured over a real link.
