# The rule for scripts

## The problem

`sh` forgave SIGPIPE in a stage that "only prints", and judged that from a list of 50 programs and the options of 20 more. It also
guessed from a script's text whether a `<(...)` would be killed. Each fix added a guess, and each guess had a form that passed a failure:
`{ cat log; grep --quiet PASS log; } | head`, `awk "$program" | head`, `find "${actions[@]}" | head`.

## The rule

The manual's list of what differs from `bash -eo pipefail` is closed, and nothing guesses what a program does. A form that the scanner
misses behaves as in bash.

| Part | How |
|---|---|
| SIGPIPE | Forgiven in one call of six programs, whatever their arguments. |
| Any other writer | The next stage's wrapper holds the pipe, and drops the rest once its own program has gone. |
| `<(...)` | Always waited for. Its wrapper enrols with a count, so a command that reads nothing can't be over first. |
| Two forms | Refused by the compiler, for which the scanner became the crate `bash`. |

## Where the rule was changed

- **`tar c` is a seventh printer,** if its only option is `-C` and its paths are literal. `tar c -C /usr lib | head -c 256MB` is in a
  program that must keep running, and with 5 GB in that folder it would be cut off. The form is a list of what is allowed, so
  `--remove-files` or a variable gets a relay like anything else.
- **A relay is a process only where it must be.** A `cat` in each pipe would copy every byte of a media pipeline once more. The reader's
  wrapper does the same at no cost until the reader stops. A reader with no wrapper gets a real relay: a job's last stage, whose `$!` must stay its program's, and
  one under `lastpipe`.
- **Included text is refused for its arithmetic only when that is run,** and only if bash could ignore a failure in it, since it may be another project's.
- **`wait` still knows `pkill`, `killall` and `xargs kill`.** They only excuse a job that was really signalled, and the list is in the manual.

## What failed

- Wrapping a `$(...)` inside `$((...))` in place of refusing it. Bash 5.2 then took the whole for a command, and ran the sum: `3: command not found`.
- The first relay was a `{ }` group. Under `lastpipe` it ran in the stage's own shell, and its `exit` replaced the writer's status 3 with 0. It is a subshell now.
- For the same reason a last stage's wrapper would end the whole script with 0 if a sourced file had turned `lastpipe` on. 0.4.0 had that too. It fails by name.
- `kill` anywhere and `jobs` anywhere refused `while kill -0 $!; do ...; done; jobs`. Only a `jobs` that prints ids counts, and comments don't.
- 0.4.0 let SIGPIPE turn a condition false under `set +e`, and inside `{ ...; } || true`. It also never waited for `: <(sleep 1; exit 3)`.

## What it deleted and cost

`printers.rs`, `servers.rs`, the scanner's tracking of effects and of `$!`, and the wrappers that passed signals on.

Nearly every pipeline's last stage now has a wrapper, which is one more `fork`. That wasn't timed. An endless loop before `head` now fails after 10 s or 256 MiB, and a server in
`<(...)` after 10 s, each with the form that works. Cached results of scripts from 0.4.0 with those forms may be wrong.

## Tried independently

A model that hadn't written it ran 44 scripts: endless stages before `head` and `grep -q`, in conditions, functions, substitutions, jobs and `eval`, and the refused forms.

- One broke the rule: [cut-job-turns-wait-false](bugs/cut-job-turns-wait-false.md).
- `{ while :; do /bin/echo y; done || true; } | head -1` never ends, as in bash, since the loop ignores its program's death. The manual now says to `break`.
- `cat missing /dev/zero | head -c 1` succeeds. A printer that dies of SIGPIPE has no status for an earlier error, which is the rule's price.
