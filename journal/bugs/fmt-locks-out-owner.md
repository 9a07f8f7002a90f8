# fmt-locks-out-owner

Status: fixed
Class: C
Group: 21

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** A user whom an ACL lets edit a program, and who is not in its group, runs `offshoot fmt`. Everyone could
  read the file before. Now only that user can, and not its former owner.
- **Promise.** `offshoot fmt --help`: "Only white space changes".
- **Likely cause.** `replace` (crates/cli/src/commands/fmt.rs) calls `pass_access_on`, which keeps only the bits of the owner
  if there is an ACL and the group cannot be kept. It came with the fix for fmt-opens-program.
- **Fix.** If a fresh file could not have the owner and group of the old one, `fmt` writes in place, while a synced copy of the new text stands beside it. So that user now needs the right to write the file.
- **Test.** `checks/cases/fmt-locks-out-owner`.
