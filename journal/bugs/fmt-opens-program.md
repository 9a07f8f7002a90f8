# fmt-opens-program

Status: fixed
Part: 3

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** `offshoot fmt` drops a program's ACL, owner and group. A group that the ACL shut out can then read and
  write it.
- **Promise.** `offshoot fmt --help`: "Only white space changes".
- **Cause.** `replace` (crates/cli/src/commands/fmt.rs) copies only the mode, whose group bits are the ACL's mask. Sinks use
  `offshoot_os::pass_access_on`. 0.3.0 has it too.
- **Fix.** `replace` uses `pass_access_on` too.
- **Test.** `formatting_keeps_a_files_acl` (crates/cli/tests/command_line.rs).
- **Cost.** A user who can't pass the group on narrows the file's mode.
