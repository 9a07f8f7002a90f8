# paused-root-abandons-frozen

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** After a root has stood still for over a lease, it promotes a fresh engine in place of its own dormant
  child. A frozen `once` command is lost, and the run fails, with default settings.
- **Likely cause.** the woken root takes the child's old requests as fresh, then finds it silent, since it is dormant, and
  calls an understudy (crates/core/src/placement/silence.rs:60). When that lease ends, `promote` (understudies.rs) uses the
  understudy without asking for the runner. An understudy can only fail a `once` command that has started.
- **Elsewhere.** pools (`cover_member`), and a link between a parent and its child that is cut for just over a lease.
- **Tried.** Nothing yet.
- **A fix to try.** when the lost engine has tokens, ask for its runner first and keep the understudy as the fall-back. Wait
  the full time if a command there may not start again.
- **Test.** `checks/open-bugs/tests/paused-root-abandons-frozen`, which is expected to fail.
