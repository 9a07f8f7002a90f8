# copy-reads-past-varying-stop

Status: open
Class: B
Group: 23
Summary: A step waits for a sink that saves the start of a search. The search still runs all its items if it gives files, if the `take` is inside an `each` or waits for a command's value, or if `zip` or a command stops reading it.

- **Found by** a model, from the code, while fixing `awaited-sink-defeats-stop-early`.
- **Cause.** Such a stream gets no cutoff (crates/core/src/plan/cutoffs.rs), so its copy reads it all. A later attempt at those
  readers could need more than was copied, and a stream of files can't end inside a file.
- **Way round.** Put the `take` in the `let` that has the search.
- **A fix to try.** For files, have the cutoff go on to the end of the file. For a value, commit the cutoff only with that value.
