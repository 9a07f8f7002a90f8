# shell-copy-differs

Status: open
Class: C
Group: 21
Summary: In `offshoot shell`, hard links are separate files, folders have mode 700, and absolute links into the working folder dangle.

- **Found by** a model.
- **How it showed.** In `offshoot shell`, hard links are separate files, folders have mode 700, and absolute links into the
  working folder dangle.
- **Likely cause.** Not traced. Setuid and named pipes are dropped too.
- **Tried.** Nothing yet.
- **A fix to try.** Keep hard links and modes of folders, and make such links relative, as keep does.
- **Test.** `checks/open-bugs/tests/shell-copy-differs`, which is expected to fail.
