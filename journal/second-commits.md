# Second commits

## The problem

Vue's lint and type check took five times a kept checkout's CPU, since pnpm's nested `node_modules` couldn't be named. A renamed file
made cargo build every dependency again. The target was 1.2 times a kept checkout's time, also after a rename.

## Wildcards

Only a part with a `*` is a pattern, so a name like `[a]` means what it did. The innermost match decides whether a file is a dependency, as the
innermost name did. A name can't end in `**`, which would make every file the innermost match.

A dependency folder doesn't come back if the folder of inputs around it has gone. Otherwise `packages/old/node_modules` would make
`packages/old` anew, and a script that lists `packages` would see it.

## A rename, with cargo

| Option | Why not, or why |
|---|---|
| `target` in `cache_folders` | It starts empty. |
| `target` in `dependency_folders` | A removed target's program stays in `target/debug`, and a test could run it. |
| Date only the renamed file | A new file may hide another, and nothing tells which tools notice that. |
| **`target` in `cache_folders`, and its hashed parts in `dependency_folders`** | Chosen. A build script's `OUT_DIR` could still hold what it made of a removed file, so the example removes those of the project's own crates. |

Every input is dated now after a rename, so all of a workspace's own crates are compiled again, incrementally.

## Items with labels

| Option | Why not, or why |
|---|---|
| The label alone | Items may share one, and then shared their folders. That was a bug. |
| The label and the item's value | A value with a version or a file's size changes in every commit. |
| The root gives the plain key to the first that asks | Namesakes would swap folders from run to run. |
| **The label, and how many earlier items had it** | Chosen. An `each` that starts from a checkpoint hasn't seen those, so its items keep their path and start empty. |

## Measured

`python3 bench second-commits` runs each program in `examples/ci`, in turn with its script in a kept checkout that has its own `HOME`. After a first
commit, edits and renames alternate. A last commit removes a module that is needed, and must fail. These are medians of three pairs, with the
worst in brackets. The build was `release` without LTO. Each row had 8 cores of an idle machine, and the four ran at once on one ext4 disk.

| Project | First | Commit | Ours | Kept | Ratio | Ratio of CPU time |
|---|---:|---|---:|---:|---:|---:|
| ripgrep, `cargo test` | 14.3 s | Edit | 3.69 s | 2.40 s | 1.53 (1.64) | 1.23 (1.26) |
| | | Rename | 3.68 s | 2.36 s | 1.54 (1.56) | 1.21 (1.22) |
| With eight libraries of its own | 15.4 s | Edit | 3.57 s | 2.44 s | 1.45 (1.49) | 1.23 (1.28) |
| | | Rename | 4.39 s | 2.40 s | 1.81 (1.83) | 1.45 (1.53) |
| Four pnpm packages, ESLint and `tsc` | 17.0 s | Edit | 7.08 s | 5.22 s | 1.36 (1.40) | 1.22 (1.24) |
| | | Rename | 6.97 s | 5.50 s | 1.35 (1.35) | 1.23 (1.26) |
| Click, `tox` | 10.0 s | Edit | 4.79 s | 3.49 s | 1.37 (1.43) | 1.39 (1.41) |
| | | Rename | 4.86 s | 3.66 s | 1.44 (1.48) | 1.45 (1.50) |

**The target is missed in every row.** A run takes 1.1 to 2.0 s more. With the same folders, that would be within 1.2 for a check of 10 s or more,
which wasn't measured. The pnpm project is made of RxJS's sources, and isn't Vue.

The guess was that moving changed content would be the cost. In one run of tox on a busy machine, 2.1 s passed before the command and 0.7 s
after it, with nothing fetched. For its 3,710 kept files, a run makes 39,000 calls of `statx`, and renames and opens each file, on one thread.
The renames keep a job that an earlier command left behind from writing in the folders. Doing them on several threads is the next thing to try.
pytest also compiles the tests again, since their `__pycache__` isn't kept.
