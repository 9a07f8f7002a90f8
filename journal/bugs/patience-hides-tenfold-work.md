# patience-hides-tenfold-work

Status: open
Class: D
Group: 25
Summary: The tests of real runs, and the history check's `no_hang`, pass a run that computes ten times as long as it should.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
