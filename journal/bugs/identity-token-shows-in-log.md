# identity-token-shows-in-log

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** A command passed its token to the next, whose log and message showed it.
- **Cause.** Only the attempt that got a token knew it. Other masks hid only the run's mark within it.
- **Fix.** Every mask of a run with `identity` hides whatever starts with a token's header. The mark is also hidden in a token's base64.
- **Test.** `checks/cases/identity-token-shows-in-log`, and `crates/commands/src/mask/exact.rs`.
