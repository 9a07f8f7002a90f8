# kill-by-hand-loses-last-events

Status: open
Class: A
Group: 12
Summary: If the root of a run that no service started is killed while its disk is slow, the events of the last commands that it had saved can be missing for good. Outputs and logs aren't affected.

- **Found by** a model, by reading. It is what is left of [kill-loses-events-of-saved-commands](kill-loses-events-of-saved-commands.md), and hasn't been seen.
- **Cause.** One thread writes the state's events and the user's copy, and a commit must not wait for the reader of that.
- **A fix to try.** Let a commit wait only for the state's own file, and measure what that costs short commands.
- **Test.** None yet.
