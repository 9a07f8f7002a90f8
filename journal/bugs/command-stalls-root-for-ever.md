# command-stalls-root-for-ever

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A command on the root stalls that root for a lease in every attempt, as one does that makes its machine
  swap. It is started again without bound, and the run never ends.
- **Likely cause.** crates/core/src/execution/command/losses.rs:22 counts no loss after a lapse.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** count a lapse that comes within a few leases of the attempt's start, or freeze the root's commands as
  others' are.
- **Mind.** counting each lapse as a loss undoes journal/bugs/paused-root-fails-command.md. Give lapses a count of their own,
  which an attempt that has worked for a while resets.
- **Test.** `checks/open-bugs/tests/command-stalls-root-for-ever`, which is expected to fail.
