# The scripts that first showed the bugs

They ran on a debug build of d840a0d1.

## Bugs that are fixed

Of 520 scripts, 514 pass unchanged. None shows its bug. The other six meet a deliberate change:

| Script | What it meets | With that allowed for |
|---|---|---|
| `backlog-starves-other-team`, `key-shared-across-teams`, `neighbour-fills-disk-ends-run` | Two teams need `--isolate` or `--teams-trust-each-other` | Pass |
| `approved-run-never-woken` | `submit --approve` waits for the service, which the script starts only afterwards | Passes |
| `give-back-overlaps-frozen-engine` | A background job that outlives its command fails it | Passes |
| `each-skips-unchecked-items` | Its control is refused, like the faulty program | Not adapted |

## Bugs that are open

Of 154 tests in `checks/open-bugs`, 145 showed their bugs. Five more do now: four lacked the right to execute, and
`old-shared-try-refused` used an `sh`, whose meaning has changed. `each-forgets-repeatable-attempts`, a race, has been fixed since.
These still don't show:

- `thaw-window-loses-attempt` is a race, and didn't show in three tries.
- `failed-move-strands-service` has lost its trigger.
- `unsealed-restore-repeats-once` starts from a run of 0.1.0 with `once`, which `resume` refuses, as 0.3.0's does.
