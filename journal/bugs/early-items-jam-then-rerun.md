# early-items-jam-then-rerun

Status: open
Class: C
Group: 18
Summary: Items that started early cost a lease at the first jam of their pool, and run twice if the spool is short.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
