# finally-again-on-other-machine

Status: open

- **Found by** a model, while it fixed other bugs.
- **How it shows.** By reading: a run with `s3://` state that has succeeded runs `finally` again if it is resumed on another machine.
  It has no test yet.
- **Tried.** Nothing yet, and its cause has not been traced.
