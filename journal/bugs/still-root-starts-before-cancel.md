# still-root-starts-before-cancel

Status: fixed
Class: C
Group: 10

- **Found by** a model, in 7 of 7 runs, with 0.05 to 0.2 s a request. The step had acted, and the run then ended as `cancelled`. A `once` command didn't start in any of
  19 runs. The thaw of a frozen one wasn't tried. 0.5.0 refuses such a `cancel`.
- **Promise.** RES-6, and that message. [returning-root-misses-cancel](returning-root-misses-cancel.md) was fixed by reading the note "before it starts anything",
  but only for a root that resumes itself.
- **Cause.** `Watch::ask` in `crates/engine/src/root/ownership.rs` hands in `Answer::OursAfter`, which ends the hold and releases what was put off, and only then
  calls `letterbox.look`. If that read fails, the next comes a quarter of a lease later.
- **Fix.** A root that holds still reads the note first, and gives its core the cancel before the answer that lets it go on. That costs it one more request as the store returns.
- **Test.** `checks/cases/still-root-starts-before-cancel`.
