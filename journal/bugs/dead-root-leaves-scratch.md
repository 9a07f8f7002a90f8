# dead-root-leaves-scratch

Status: open
Class: C
Group: 15
Summary: After a root is killed and its run resumed to success, two files stay in the old scratch folder.

- **Found by** a model.
- **How it showed.** After a root is killed and its run resumed to success, two files stay in the old scratch folder.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/dead-root-leaves-scratch`, which is expected to fail.
