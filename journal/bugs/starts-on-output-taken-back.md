# starts-on-output-taken-back

Status: open

- **Found by:** a model, with the meaning check. A model worked on it.
- **How it shows:** A caught command streams its output, and takes it back if its input then fails. An `each` or `if` may have
  started commands on it. Their results are dropped, and a `once` command is never among them.
- **Cause:** Whether the output stands is known only at the end of the command's input.
- **Tried:** Nothing was built. The commands behind it would have to wait for that end. Then `try { stdin() | exec(...) } | each(...)`
  would never start one, and a finite stream would have to fit in the spool, so runs that work today would hang or fail. The
  output of a command with `retries` is read on the same terms.
