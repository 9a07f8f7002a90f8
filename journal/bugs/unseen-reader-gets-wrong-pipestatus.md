# unseen-reader-gets-wrong-pipestatus

Status: open
Class: A
Group: 3
Summary: In `sh`, a library or a computed name may read a wrong `PIPESTATUS` of the script's own pipeline. Copy it to an array right after the pipeline, in the script itself.

- **Found by** a model, comparing scripts with bash. Each form showed at its one try.
- **Cause.** Relays are taken out of `PIPESTATUS` only if some text is seen to name it.
  - They stay for a computed name, as in `${!name}`, which 0.5.0 got right. By reading, they also stay for a `BASH_ENV` that an image sets.
  - A sourced file that defines a function with a pipeline, and then reads `PIPESTATUS` at once, isn't refused. 0.5.0 is wrong too.
  - A substitution in included text gets back at most four statuses, or as many as that text's longest pipeline has. 0.5.0 is wrong too.
- **A fix to try.** Give the outline the end of each function. Replay statuses from text that is made at run time, as the loader of a sourced file does.
- **Test.** `checks/open-bugs/tests/unseen-reader-gets-wrong-pipestatus`.
