# agent-restart-empties-wrapped-engine

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A host starts engines with a script that sends their output to a log. When its agent is restarted, the
  new one takes a working engine for dead, and removes its folder. The command's input files vanish, and the run saves a
  wrong result.
- **Cause.** The engine held `engine.lock` only as its standard output, which the script replaced.
- **Fix.** The lock is shared, and the engine takes it by its name and makes it its standard output again, which its guard
  inherits. An engine of 0.3.0 is known to live by its signature.
- **Test.** `checks/cases/agent-restart-empties-wrapped-engine`, which fails with 0.3.0.
- **Cost.** One more open and lock for each engine.
