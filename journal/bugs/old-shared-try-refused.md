# old-shared-try-refused

Status: fixed

- **Found by:** a model, by reading, while it made stored runs of `e4f34fd` resume ([compiler](../compiler.md)). Another made it show.
- **How it shows:** `resume` refuses a run of `e4f34fd` with "the journal belongs to a different program". It takes an `each` with
  `keep_going` whose bundle is only partly read, in a treatment that is called both inside and outside another such `each`. Of 70
  programs with a shared `try` or `each`, 6 were refused, and none of those for its `try`, whose outputs that release never pruned.
- **Cause:** That release pruned the body's outputs once for each caller, and so planned other steps in it. It panicked as soon as
  it had an item to join, so only a run in which that `each` had no item was sound. Where the steps are the same, today's binary
  finishes even the runs that panicked.
- **Tried:** Passing over the check of the layout was weighed. The steps inside that body have other numbers, so a checkpoint or
  the claim of a `once` command could be taken for another step's. Telling that the difference is confined to a body with no
  records would take that release's wrong graph, compiled and planned again.
- **Fix.** [The rule for older releases](../rule-older-releases.md): any such run is refused by name, for its `keep_going`, and its own release finishes it.
