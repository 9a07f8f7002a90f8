# Settings for one step

Of 584 jobs in 14 public projects, a third give one step a condition, a variable, a secret or a timeout, or run one after a failure.
`steps` had only options for all of its steps.

| Question | Options | Choice |
|---|---|---|
| What does a step with no `when` do under `check: false`? | Skip after a failure, as CI services do; or run, as released programs expect. | It runs. Skipping only in the long form would let adding a `timeout` change whether a step runs. `when: "succeeded"` is the guard. |
| What is a skipped step's status? | 0; -1; an `Option`. | An `Option`, which the compiler works out from the conditions. 0 would say that a publication happened. -1 would have to pass through the cache, whose hit is a list of zeros. |
| Where does a clean-up step's `stdout` go? | To the readers, or only to the log. | Where the failed step's goes. A `repeatable` command's output is acknowledged at once, so a sink would keep lines that the retry never prints. |
| How does a step run after a timeout? | Start it in the abandoned attempt, or put abandoning off. | Put off. Abandoning stops the services, whose state is what such a step collects. The attempt is *muted* meanwhile. |
| Who keeps a skipped step's arguments from being worked out? | The engine, or the compiler. | The compiler, with an `if` around them. The first plan was the engine, but a cached command works out every expression for its look-up. |
| How does `[{ a: 1 }, { a: 2, b: 3 }]` get its type? | Pass the wanted type down, or join the records. | Join, and only in literals. Arguments are checked before their callee is chosen, so there is often no type to pass. `{ a: 1 } == { b: 1 }` stays an error. |

A constant is evaluated when the program is checked. Writing its expression out at each use would double in size with each
`let b = a + a`, and would put off its errors until a run.

A local run grants any `os` or tag, and released programs rely on that. It refuses another `arch`, because a native build would
succeed and ship the wrong files.
