# unread-repeatable-output-unchecked

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `repeatable` build is tested by a step that is only `after:` it. The run fails later, a tool changes,
  and `resume` builds again.
- **Likely cause.** only readers' positions have digests (crates/core/src/streams/repair.rs:39-65). Nothing is compared with
  the finished attempt's own output, though others have acted on its status.
- **Elsewhere.** `approved-build-not-deployed` meets this through an approval. Its fix, in the checker, wouldn't mend a plain
  `resume`.
- **Tried.** `4f948c64` passed the case, and was undone, since nobody had tried to break it and CI failed with that group of fixes. It may call a run diverged for output that nobody reads.
- **A fix to try.** record each output's digest with a `repeatable` command's status, and compare a later attempt with it.
- **Test.** `checks/open-bugs/tests/unread-repeatable-output-unchecked`, which is expected to fail.
