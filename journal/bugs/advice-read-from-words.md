# advice-read-from-words

Status: open
Part: 3
Summary: Two kinds of advice after a failure are chosen by a message's words, so a program's own text can bring on the wrong one.

- **Found by** a model, reading `crates/cli/src/next_step.rs`.
- **How it shows.** A new run is advised if the message has "Start a new run", and the names for `--again` are cut out of the message, also by
  the page. Only the advice can be wrong.
- **What it needs.** A kind of `Fault` that survives the registrar, the exchange of blobs and a refused `resume`, and the names in `Outcome`.
  A held or uncaught `Failure` would need both too. `Outcome::recurs` can't stand in, since it also decides whether a service waits and resumes.
- **Test.** None yet.
