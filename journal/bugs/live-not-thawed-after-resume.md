# live-not-thawed-after-resume

Status: open

- **Found by:** a model, as a tester, with random faults on real processes.
- **How it showed:** A protected `live` command prints five lines a second, and its root is killed. After the lease, `resume` wakes its
  engine, but the command isn't thawed, and the run fails and asks for `--again`. With `once` in place of `live` it is thawed. So is a
  `live` one that has only lost a parent engine. Nothing starts twice.
- **Cause:** Not known. A guess is that the offset which `begin_tape` asks for under a new root isn't on the trimmed reel, so that
  `Reel::wind_to` refuses it.
- **Tried:** Nothing yet. The history check misses it, since it lets any fault on the root lose a `live` command.
