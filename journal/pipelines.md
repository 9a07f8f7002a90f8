# Pipelines in `sh`

**Problem.** Under `sh -e`, `gunzip -c missing.gz | sort` succeeded, and replaced a good output with an empty one. Bash's
`pipefail` fixes that, but then `yes | head -1` fails, and `if x | grep -q y` is false whenever `x` is still writing when
`grep` finds its match. That is a wrong result that depends on timing.

| Option | Why not |
|---|---|
| `pipefail`, and an `ERR` trap that forgives SIGPIPE | A trap can't change a status. It doesn't run in a condition, and 141 still leaves a function or a `$(...)`. |
| No `pipefail`, and a `DEBUG` trap that reads `PIPESTATUS` | It can't tell `a \| b` from `a \| b \|\| true`, and `if false \| cat` is true. |
| `pipefail`, and a `DEBUG` trap that ends the script on SIGPIPE | Never wrong, but `find \| head -1` fails. It is kept only for text that can't be wrapped. |
| Wrap each stage but the last, so that its SIGPIPE becomes 0 | Chosen. Bash's own `pipefail` then gives the right status everywhere. |

Wrapping needs only where each stage starts and ends, so a scanner of 350 lines does, and no parser's tree is built. It
also finds a here-document that never ends. Text that it doesn't understand runs unchanged, under the `DEBUG` trap. Of 836
shell scripts on a Debian machine it understood all, with 1,569 stages, and bash accepted every rewritten one.

Wrappers that failed:

- `stage || forgive` turns `-e` off inside a function or a `{ }`.
- An `EXIT` trap in `{ }` doesn't run when the pipeline is in the background. In `( )` it does, but bash 5.2 then gives
  later lines the wrong numbers.
- `set +e; (stage); forgive` is a syntax error in bash 5.2 inside `$(...)` if the stage has a here-document, since bash
  prints the substitution and reads it again without the `;`.

So the stage is started with `&` and waited for. That costs one more `fork` for each `|`.

At first `eval` and `source` were left to the `DEBUG` trap. But `sh` takes only literal text, so `eval "$LIBRARY"` is how
programs share shell code, and the project's own history check failed on it at once. Now their text is wrapped when it is
run, by a call to `offshoot script`.

## Process substitutions

`sort <(gunzip -c missing.gz)` saved an empty file with status 0, and `cmd > >(gzip > /full/disk)` a cut-off one. Bash
never looks at a substitution's status.

| Option | Why not |
|---|---|
| An `ERR` trap in every subshell | It can't tell a substitution from `set +e; (set -e; ...); status=$?`, or from a job that the script will `wait` for. |
| Only signal the shell | `cmd > >(gzip)` as the last line fails after the shell has exited. |
| Fail for `$(...)` among a command's words too | `echo "n=$(grep -c x f)"` is common, and worked in the last release. |

So each `<(...)` and `>(...)` gets the wrapper that a stage has. It leaves a note for the runner and signals the shell. It
does neither where `-e` is off, which it finds out by running `false` in a substitution of its own.

## Stages that do more than print

Forgiving every SIGPIPE let `tar c . | tee release.tar | tar t | grep -q app` keep a cut archive.

| Option | Why not |
|---|---|
| Look at the stage's open files | It is dead by then, and unfinished tests have none. |
| Forgive only known printers | `tool --version \| head -1` would fail now and then. |
| Drain every stage | `yes \| head -1` would take until the bound, and then need the list all the same. |

So known printers are forgiven, and the others are drained. [The rule for scripts](rule-scripts.md) closed that list.
