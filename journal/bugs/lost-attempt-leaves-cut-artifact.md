# lost-attempt-leaves-cut-artifact

Status: open
Class: A
Group: 12
Summary: If a root or an engine is lost while a command's `artifacts` or `reports` are arriving, the lost attempt's last file may stay cut short, and is listed and served as if whole. Take those of the last attempt. Outputs aren't affected.

- **Found by** a model, in a promise check of 79bd8d3c: after a root's kill, one was served with 524,288 of 848,894 bytes. The manual says that a lost attempt keeps none.
- **Cause,** by reading. `Attachments::save_report` appends each piece to the file under its final name, and no piece says that it is the last. That covers reports and lost engines too, which weren't seen.
- **A fix to try.** Let an attempt's files arrive in a folder of their own, as failures' do, and rename it when the attempt ends as anything but lost.
- **Test.** `checks/open-bugs/tests/lost-attempt-leaves-cut-artifact`, which is expected to fail. It covers a lost root.
