# parked-item-behind-full-spool

Status: open

- **Found by** a model, with a written program in the simulator, and then on real processes. 0.2.0 has it too.
- **How it shows.** The program below hangs with `--spool 64MiB --memory 64MiB`, and finishes with the default spool.
- **Cause.** The first item gives its place up while its input is unsettled. Later items take every place, and stop when their
  output fills half of the spool. Only the first could empty it, and it needs a place.
- **Considered.** An extra place breaks `width`. Failing by name must tell this from a spool that another reader will empty.
  [Giving places back in order](parked-item-never-gets-its-place.md) doesn't help, since these items never gave theirs up.

```
treatment main() {
    sh("seq 0 2; sleep 3") | lines() | each(n => {
        let size = n | bytes() | write("o{n}")
        concat(exec(["head", "-c", "{n}00000000", "/dev/zero"]).stdout, exec(["true"], after: [size]).stdout)
    }, width: 2) | sha256() | bytes() | write("sum")
}
```
