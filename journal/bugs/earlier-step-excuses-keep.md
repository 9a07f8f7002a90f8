# earlier-step-excuses-keep

Status: open
Part: 1

- **Found by** a model, as what remains of [earlier-step-drops-later-files](earlier-step-drops-later-files.md).
- **How it showed.** In `steps` with `check: false`, once any step has given a status but 0, a glob of `keep` may match nothing
  although the step that should make it gave 0.
- **Cause.** A program doesn't say which step is to make which file.
- **Tried.** Going by the last step would fail every unchecked command whose build fails before a step that tidies up.
- **Test.** `checks/open-bugs/tests/earlier-step-excuses-keep`, which is expected to fail.
- **Cost.** None.
