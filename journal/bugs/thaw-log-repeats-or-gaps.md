# thaw-log-repeats-or-gaps

Status: open
Class: A
Group: 12
Summary: A root is killed while a command logs. After the thaw, a piece of its log is there twice, with no mark.

- **Found by** a model.
- **How it showed.** A root is killed while a command logs. After the thaw, a piece of its log is there twice, with no mark.
- **Likely cause.** journal/dormancy.md, Limits. The root had saved a piece and not confirmed it, so the thaw sends it again.
- **Elsewhere.** none seen. Gaps weren't tried.
- **Tried.** Nothing yet.
- **A fix to try.** number an attempt's pieces, and pass over one that the log has.
- **Test.** `checks/open-bugs/tests/thaw-log-repeats-or-gaps`, which is expected to fail.
