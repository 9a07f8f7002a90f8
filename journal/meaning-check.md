# Does the meaning check find faults?

[The check](../checks/meaning/README.md) compares the binary with an interpreter that was written from the manual. A check that
finds no difference shows little until it has found known ones.

These faults are in `e4f34fd`. Each was looked for from seed 0, with its feature in and these others left out:
`unread_each stdin right_side keep_going used_finally hiding_builtins hiding bad_expressions bad_lambdas try_reads_outer
stop_early sink_after`.

| Fault | Feature | Seeds needed |
|---|---|---|
| An `each` skips commands when little of its result is read | `unread_each` | 3 |
| A `try` gives what a command printed before its input failed | `stdin` | 127 |
| The right of `&&`, `\|\|` or `??` runs when it isn't needed | `right_side` | 23 |
| A treatment with `keep_going`, called from two places, aborts the engine | `keep_going` | 278 |
| A library's `finally` runs | `used_finally` | 3 |
| A library calls a treatment of the program that uses it | `hiding_builtins` | 172 |
