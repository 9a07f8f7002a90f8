# A warm build gives what a cold one would

Testers found seven ways in which 0.5.0's caches gave another answer than a run without them, or kept what was dropped. Each was a fact
that nothing recorded. This follows [the earlier rule](rule-caches.md). The options that weren't kept were weighed on paper, and not built.

## A stamp for something that doesn't come back

| What the success did | `cache_folders` | `dependency_folders` |
|---|---|---|
| Changed or removed an input | Stay away | Stay away, which is new |
| Left something in a container | Stay away, which is new | Come back |
| Left something in its three folders | Stay away | Come back |

A changed input used to be marked in the version, to be refused later. Now nothing is saved, and the mark is deleted.

Two ways would close the last column, and neither was kept. Withholding dependencies for any stray ends their use: `pip install` into an
image, with `~/.cache/pip`, is what they are for, and so is a test that leaves `__pycache__`. Running a warm success again unless it made the same
strays would run twice whatever writes a dated log, or writes only while it installs.

A container's changes are read from its upper layer. An image's folder is copied up as soon as a file is made in it, so an empty copy with the
same mode is no change, unless it hides the image's. The first try read a sandbox's `/dev/shm` through its first process, which is gone by then. So
it is opened at the start.

## Wildcards

Refusing every wildcard below a made folder would have broken `examples/ci/cargo.flow`, whose `target/*/deps` picks a part of `target`. So a `*` may pass inside a
named folder. `**` may not, since `**/node_modules` gets there by accident.

## Tools

The scanner of scripts knows which word is a command, but not what `xargs`, `timeout` or `bash -c` start. So every word is looked for on `PATH`. A word that is
only data can cost a hit between machines that differ, and never gives a wrong one. Only words that have named a program are remembered. A whole path counts if its file starts as
a program does, since on some disks every file may be run, and a look-up mustn't hash a film.

## Drops

A rule kept in the cache, "nothing before now for this program", would have needed no write by readers. But the content would stay, and a
service drops by id. So a hit notes its label, and one that can't is a miss.

A host looks for drops itself, since `cache drop` has no way to it. It only reads, and goes by the cache's salt, so another cache at the same path removes
nothing. It asks a bucket only at its own endpoint.
