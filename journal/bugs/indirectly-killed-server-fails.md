# indirectly-killed-server-fails

Status: open
Part: 3
Summary: `read port < <(server)` fails after 10 s if the `kill` that stops the server is in a function or a branch. Write `exec 3< <(server); read port <&3`.

- **Found by** a model, testing the fix of killed-server-substitution-fails.
- **How it showed.** `read port < <(server)` fails after 10 s if the `kill` that stops the server is in a function or a branch.
  Write `exec 3< <(server); read port <&3`.
- **Promise.** CMD-1.
- **Likely cause.** `Handles::follow` in `crates/commands/src/script/servers.rs` goes by the script's text.
- **Tried.** Counting any `kill` of its `$!` lost the failure of a substitution that was never killed.
- **Test.** `checks/open-bugs/tests/indirectly-killed-server-fails`, which is expected to fail.
