# far-data-fills-roots-spool

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 0.5.0. Builds kept 400 MB on 16 engines, and with `--spool 256MiB` the run ended as `over_limit` though no engine had spooled a byte.
- **Cause.** The root counted unread bytes against its own spool, even those to which it had only references.
- **Fix.** A stream that must go on counts only what is on this engine. One that runs ahead by choice still counts all, which leaves room on the holders.
- **Tests.** The case, and `data_that_lies_on_other_engines_takes_none_of_the_spool`.
