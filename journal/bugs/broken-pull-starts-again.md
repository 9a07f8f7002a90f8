# broken-pull-starts-again

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** Each try at a layer began at its first byte, so one that was longer than any connection lasted never came.
- **Fix.** A try asks for the rest, and one that gets further than all before renews the patience. Only a refused range or wrong
  bytes empty the copy.
- **Test.** `a_layer_comes_through_any_number_of_broken_connections`, in `crates/cli/tests/images/pulling.rs`.
