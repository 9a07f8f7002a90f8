# fmt-locks-out-owner

Status: open
Class: C
Group: 21
Summary: A user whom an ACL lets edit a program, and who is not in its group, runs `offshoot fmt`. Everyone could read the file before. Now only that user can, and not its former owner.

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** A user whom an ACL lets edit a program, and who is not in its group, runs `offshoot fmt`. Everyone could
  read the file before. Now only that user can, and not its former owner.
- **Promise.** `offshoot fmt --help`: "Only white space changes".
- **Likely cause.** `replace` (crates/cli/src/commands/fmt.rs) calls `pass_access_on`, which keeps only the bits of the owner
  if there is an ACL and the group cannot be kept. It came with the fix for fmt-opens-program.
- **Test.** checks/open-bugs/tests/fmt-locks-out-owner, which is expected to fail.
