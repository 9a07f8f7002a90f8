# Parting the state from sources and sinks

`storage` had 130 files, of which 59 formed one circle of imports. Sources and sinks took a `Root` that held their own state, the
journal's entries named their types, and the root's answers to other engines called both.

| Option | Verdict |
|---|---|
| Three crates, with `Store` in the lowest | `Store` opens a run again, which needs sources' checks and sinks' commits. So it can't be lowest. |
| Each source or sink holds only the parts that it uses | A step that is blocked keeps the `Store` open today, and dropping that closes the folder. Its lifetime would change. |
| `state`, then `sources` and `sinks`, then `Store` on top, lent as a trait | Chosen. Other crates and the integration tests didn't change. |

| Crate | Files | Lines |
|---|---:|---:|
| `state` | 70 | 9,183 |
| `sources` | 26 | 4,808 |
| `sinks` | 51 | 8,899 |
| `storage` | 14 | 1,998 |

Four ties had to be cut:

- **`Root`.** Its ten fields that only sinks use are in `SinkRoot`, which wraps it. Standard input's went to `Store`.
- **The journal's types** moved down, with their fields in the same order. Nothing stored changed.
- **Questions to the root.** `state` has the questions, and `storage` the answers, behind `Access::reply`.
- **The audit of a resumed run** is given the function that compares a URL.

A wrong guess was that what sources remember would go to `sources`. Sinks use the same table of identities for their own facts, and
check their paths against globs, so `reads/` is state. Downloads are too, since a sink keeps a copy of an object that it replaces.

What is left: files inside `state` still import one another through `Root`, and much that was private to one crate is now `pub`.
