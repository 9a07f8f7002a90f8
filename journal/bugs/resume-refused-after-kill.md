# resume-refused-after-kill

Status: open

- **Found by** a model, testing the core.
- **How it shows.** A `resume` that comes at once after a kill is now and then refused, as if the run were still going. The next works.
- **Cause.** A child that the root was starting has copies of its locks for a moment.
- **Tried.** Waiting a moment for the state's lock and the events' lock. That was undone: a second root that was started just before
  a live one ended then got in, with what it had read before it had the lock, and ran `finally` again. The history check showed it
  in 10 of 120 runs. A fix must wait only for a holder that is dead, and read the outcome after it has the lock.
