# old-shared-try-refused

Status: open

- **Found by:** a model, by reading, while it made stored runs of `e4f34fd` resume ([compiler](../compiler.md)).
- **How it would show:** `resume` refuses a run in which that release shared a `try` between two callers, and pruned its
  outputs twice. No such run has been made.
- **Cause:** That release ran a wrong graph there, in which a caller got its neighbour's stream.
- **Tried:** Nothing. To resume it, the wrong graph would have to be compiled again, and would go on giving wrong outputs.
