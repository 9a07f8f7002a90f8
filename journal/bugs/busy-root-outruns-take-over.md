# busy-root-outruns-take-over

Status: open
Class: B
Group: 10
Summary: A live root beside its store journals all the time. A `resume` from 400 ms away can never take the run over.

- **Found by** a model.
- **How it showed.** A live root beside its store journals all the time. A `resume` from 400 ms away can never take the run
  over.
- **Likely cause.** crates/state/src/mirror.rs:243 tries at most 128 numbers in a round trip. It wasn't traced which
  step is outrun here.
- **Elsewhere.** (from the journal, not tried) two take-overs at once can fence each other.
- **Tried.** Nothing yet.
- **A fix to try.** have a successor put a mark under a fixed name, which the root looks at within each lease.
- **Test.** `checks/open-bugs/tests/busy-root-outruns-take-over`, which is expected to fail.
