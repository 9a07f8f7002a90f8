# shell-copy-differs

Status: fixed
Class: C
Group: 21

- **Found by** a model.
- **How it showed.** In `offshoot shell`, hard links are separate files, folders have mode 700, and absolute links into the
  working folder dangle.
- **Likely cause.** Not traced. Setuid and named pipes are dropped too.
- **Fix.** The copy is laid out by `TreeWriter`, and its archive has hard links, and relative targets for links into the folders. Named pipes travel nowhere, and so not here.
- **Test.** `checks/cases/shell-copy-differs`.
