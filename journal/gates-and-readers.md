# Gates, and readers that never start

`after` opened on failures in several ways, since its check went by types. Unchecked commands were stopped by readers that never
started. Both depend on where a connection comes from or goes, so the compiler now keeps its drafts and follows symbols through the
whole program (`lang/src/emit/wiring.rs`). Its cost wasn't measured.

## Gates

- **Skipping a step after a caught failure** would drop clean-ups in silence. So the form is refused, and `failures` means either way.
- **Waiting for a bundle's streams** would hang on a server's log, and renumber stored runs' steps. A bundle is refused instead, unless
  its blocks already wait for what makes those streams.

## Unchecked commands

- **A flag on the message that stops a stream** is exact. It wasn't tried: the flag would also have to be in checkpoints, or a
  recovered reader would stop the command.
- **Draining in an untaken branch** hangs an endless command that has another reader.
- **Chosen:** a command that nothing could stop is never stopped, and one whose only stoppers may not start is refused.

At first any command that read an `each` of unchecked ones was refused too. That also refuses `| sh("sort")`, which reads it all. Such
items now run to their ends, as the manual always said.
