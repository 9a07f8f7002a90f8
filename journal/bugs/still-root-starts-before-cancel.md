# still-root-starts-before-cancel

Status: open
Class: C
Group: 10
Summary: A root that holds still is cancelled through its bucket, and `cancel` says that it "will be cancelled when it next reaches the store". When the store is back, the root first lets its commands go on, for as long as one request takes. So a step that isn't `once` can start and act long after the cancel.

- **Found by** a model, in 7 of 7 runs, with 0.05 to 0.2 s a request. The step had acted, and the run then ended as `cancelled`. A `once` command didn't start in any of
  19 runs. The thaw of a frozen one wasn't tried. 0.5.0 refuses such a `cancel`.
- **Promise.** RES-6, and that message. [returning-root-misses-cancel](returning-root-misses-cancel.md) was fixed by reading the note "before it starts anything",
  but only for a root that resumes itself.
- **Cause.** `Watch::ask` in `crates/engine/src/root/ownership.rs` hands in `Answer::OursAfter`, which ends the hold and releases what was put off, and only then
  calls `letterbox.look`. If that read fails, the next comes a quarter of a lease later.
- **A fix to try.** Read the note beside the fence, in the same round. An unsure root becomes sure only once it has both answers.
- **Test.** `checks/open-bugs/tests/still-root-starts-before-cancel`, which is expected to fail.
