# taken-output-still-blocks-resume

Status: open
Class: B
Group: 22
Summary: A reader takes away a file of an unpacked archive once it has appeared, and the root is killed before it has made a hard link to that file. No `resume` gets on.

- **Found by** a model.
- **How it showed.** A reader takes away a file of an unpacked archive once it has appeared, and the root is killed before it
  has made a hard link to that file. No `resume` gets on.
- **Likely cause.** crates/sinks/src/tree.rs. The link is made from the file's final name.
- **Elsewhere.** (from the journal, not tried) any taken file after a power loss.
- **Tried.** A spare name in the staging area for each file whose links are in the same commit. The test still failed, probably
  since the file is acknowledged before its link has arrived. Every file of an archive would then need one.
- **A fix to try.** make the link in the staging area, before its file gets its name.
- **Test.** `checks/open-bugs/tests/taken-output-still-blocks-resume`, which is expected to fail.
