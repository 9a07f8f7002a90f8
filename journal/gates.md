# Every check comes before a `once` command or behind it

## The problem

What `after:` waited for went by how it was written. 14 of 20 innocent refactorings removed a gate, and the example in `docs/secrets.md`
published while its tests failed. Each earlier fix had added one more form to `check/wholes.rs`.

## The rule

`emit/order/` follows the graph through every call. For each connection it knows the checks that have surely passed when it begins, and when it
ends. A check that isn't before a `once` command, behind it, in an opposite branch or named in `beside:` is an error. Any other step with `after:` is held
to that for the blocks and calls that it names a result of. The rule changes no graph, so it can't hang, and stored runs aren't touched.

## What was tried

- **Waiting for everything** was modelled. It deadlocks two parallel deployments, and waits for ever on a server's reader.
- **Waiting for every scope passed out of** left 2 of the 20 open. As a refusal, it is the rule for steps that aren't `once`.
- **The prototype took a piped stream as passed.** But a command starts on its first byte. Holding it until the end, as approvals do, would
  silently stop it from streaming, and hang on an endless input. So the beginning and the end are followed apart, and the pipe is refused.
- **The prototype also excused what follows a `once` that is named in `beside:`.** Then `beside: [set_up]` excused the tests after that set-up. It was deleted.
- **Two levels of recursion** miss a treatment that turns three streams round. It is now followed one level more than its inputs times its outputs.
- **Having `after:` wait for expressions and built-ins** was weighed, and not built. It changes the graphs of stored runs, and a new reader would make
  `parse_json() | take(2)` fail on its third line.
- **Needless refusals that were removed:** a built-in or a search that is read only through `take`, `first` or `zip`; `(a || fail(..)) && b`; an `each`
  over a literal list, range or matrix; a command's kept files; rounding; and what the compiler itself writes for `??`, merged records, `steps` and
  an `Int` that serves as a `Float`.

| `checks/gates`, 400 seeds | Opens | Waits | Refused by the rule | Other |
|---|---|---|---|---|
| 0.5.0 | 185 | 108 | | 107, mostly for the new words |
| With the rule | 0 | 115 | 273 | 12 |

Of some 285 programs with `after:` that could be taken from the tests, the manual and the cases, the rule for other steps refuses none. Three tests that
build their programs from parts needed `beside:`.

## What it doesn't cover

- Each item of an `each` is judged alone, so one may deploy while another's tests are still to fail.
- `beside:` excuses all that is in the `let`, also what is moved there later.
- Sources, sinks, arithmetic and packing (`file`, `tar`, `to_json`, `under`) aren't checks.
- A step that isn't `once` isn't held to a check that its gate is made from, as in `after: [server | lines() | first()]`, nor to any if it has no `after:`.
- A command with `check: false` isn't a check, though its `timeout` or its `keep` can fail the run.
- [A caught failure can end a wait early](bugs/caught-failure-opens-gate.md), and [large programs are refused](bugs/gate-rule-refuses-large-programs.md).

## What a tester found

A model ran some 160 programs of its own against the rule. The rule was wrong where it assumed more of a run than holds:
[with `stdin()`](bugs/stdin-opens-gate.md), [inside a `try`](bugs/try-opens-gate.md) and [deep in a recursion](bugs/recursion-opens-gate.md).
