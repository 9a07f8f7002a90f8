# pool-replaces-abandoned-engine

Status: fixed

- **Found by** a model, with the simulator.
- **How it showed.** With two places, a pool's second engine was given back and replaced every 8 s, for ever (977020061).
- **Cause.** It went because an item on it needed a child. Only optional wants that nest were then held back. The pool asked for another
  engine in the name of an item that doesn't nest, and put the same item there.
- **Fix.** That pool's other optional wants are held back too.
- **Test.** `a_pool_does_not_replace_an_engine_that_has_gone_for_lack_of_children`, in `crates/sim/tests/scarcity.rs`.
