# after-skips-fallible-steps

Status: fixed
Class: A
Group: 1

- **Found by** a model.
- **How it showed.** A step ran `after:` a block while a search, a fallible expression or a reader of `live` in it was still to fail. So did
  one after a named part, ahead of that part's siblings.
- **Cause.** `after:` waits only for what is sure to end, and for what it names.
- **Fix.** [The rule for gates](../gates.md) refuses it. That holds for sinks and plain commands too. No wait was added.
- **Cost.** A program that means it must say `beside:`.
- **Test.** `crates/lang/tests/language/gates.rs`, and `checks/gates`.
