# try-saves-torn-live-file

Status: fixed

- **Found by** a model.
- **How it showed.** A `live` command in a `try`, on another engine, cuts a feed into segments. The feed turns out to be damaged
  while a segment is on its way. That sound engine is stopped for "a message that makes no sense", and the run fails.
- **Cause.** A `live` command whose input failed ended its files in the middle of one.
- **Fix.** That file is rolled back first. Only its store has had any of it.
- **Test.** `checks/cases/try-saves-torn-live-file`.
- **Cost.** None known.
