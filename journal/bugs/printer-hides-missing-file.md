# printer-hides-missing-file

Status: fixed
Class: A
Group: 3

- **Found by** a model, on 0.5.0: `cat header body | head` passed with no `header` if `body` was large.
- **Cause.** `cat`, `tail` and `tar` go on after a file that they can't read, and SIGPIPE then took the place of their status.
- **Fix.** A printer's `stderr` is heard, and one that had said anything isn't forgiven. That needs no count of operands, and covers a file deep in a folder of `tar`'s. A `tail` that follows is exempt, since it waits for its files.
- **Test.** `checks/cases/printer-hides-missing-file`, which fails on 0.5.0, and `a_printer_that_loses_its_reader_hides_no_file_that_it_could_not_read`.
