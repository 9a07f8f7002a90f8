# known-stdin-asked-again

Status: open

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** With few places and a small spool, one lost engine makes a step ask for a part of `stdin()` that
  was dropped.
- **Cause:** Guessed: a reader that was given back asks from before its floor.
- **Tried:** Not traced, for lack of time.
