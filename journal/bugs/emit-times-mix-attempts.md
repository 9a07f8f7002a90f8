# emit-times-mix-attempts

Status: open
Part: 1
Summary: A `repeatable` command makes a source and then its object, and emits the object first. Its engine is lost in between. The saved files have the times of two attempts, so the object looks out of date.

- **Found by** a model.
- **How it showed.** A `repeatable` command makes a source and then its object, and emits the object first. Its engine is
  lost in between. The saved files have the times of two attempts, so the object looks out of date.
- **Likely cause.** crates/lang/src/emit/file_forms.rs:103 assumes that emitted files come in the order of their times. They
  now come in that of their declarations.
- **Elsewhere.** (read) a kept folder whose name has an extension, at :109.
- **Tried.** Three designs were weighed, and none was built. Holding a file until every older match is declared leaves a loss
  while the group is delivered, since readers keep what they have from a `repeatable` command, and it holds an endless command's
  files for ever. Counting times in the digest would end healthy runs as `diverged`. Dropping the exception for `emit` is whole,
  but then no file is saved early.
- **A fix to try.** fail a step whose declarations go back in time, or hold such files until it ends. The first attempt's
  times can't be had back.
- **Mind.** both runs must succeed, so failing a step whose declarations go back in time gives no verdict. Hold back the
  acknowledgement of a file while an older match is undeclared.
- **Test.** `checks/open-bugs/tests/emit-times-mix-attempts`, which is expected to fail.
