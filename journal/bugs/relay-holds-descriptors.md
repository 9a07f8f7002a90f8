# relay-holds-descriptors

Status: open
Class: B
Group: 3
Summary: In `sh`, a background pipeline keeps a lock or a pipe open though each of its stages has closed that, so whatever waits for it waits as long as the pipeline runs. Close it for the whole job: `(exec 8>&-; a | b) &`.

- **Found by** a model, comparing scripts with bash. It is so in 0.5.0 too, by its wrappers.
- **Cause.** A relay inherits every descriptor of the shell, and gets no stage's redirections. So `a 8>&- | b 8>&- &` keeps the lock on 8, and a function with `server 2>&1 | logger > log 2>&1 &` keeps its caller's `2>&1 | tee` from ending.
- **A fix to try.** Close all but 0, 1 and 2 in a relay, and send its complaints through the note instead of `stderr`. A job's wrapper needs the same.
- **Test.** `checks/open-bugs/tests/relay-holds-descriptors`.
