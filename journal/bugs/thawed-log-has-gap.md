# thawed-log-has-gap

Status: open

- **Found by:** a model, losing and pausing a replica's machine while commands on hosts logged ten lines a second.
- **How it showed:** 9 of 12 runs succeeded with one or two lines missing between a command's attempt and its thaw. `stdout` was whole.
- **Cause:** A root confirms a piece of log once that is on its own disk, and sends it to the bucket up to a second later. The engine
  keeps only the unconfirmed piece. A command that starts again prints those lines again, but a thawed one doesn't.
- **Tried:** Nothing was built. Confirming only what the bucket has would hold each command to one piece for each round trip. Better,
  a receipt would say where the piece ends in the log and how much the bucket has. The tape would keep the rest, and give a successor
  what lies beyond its log's end.
- **Test:** `checks/open-bugs/tests/thawed-log-has-gap`. `checks/replicas --orchestrator` can meet it by chance.
