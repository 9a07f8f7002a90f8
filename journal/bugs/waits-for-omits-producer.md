# waits-for-omits-producer

Status: open
Class: C
Group: 2
Summary: After a `resume`, the `waits_for` of a command's event once left out a finished producer of its input. It hasn't shown again.

- **Found by** a model, once, with no script kept.
- **Tried.** `a_reader_names_its_finished_producer_after_a_resume` in crates/sim/tests/stories/standing.rs kills the root at every step of six programs: small, settled and
  `repeatable` producers, on the root and on engines. The producer was always named. Producers inside an `each` or a `try` weren't tried.
- **A lead.** `search_upstream` (crates/core/src/execution/dependencies.rs) passes over a stream whose producer is an item.
- **Test.** None shows it.
