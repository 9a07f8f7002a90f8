# try-opens-gate

Status: fixed
Class: A
Group: 1

- **Found by** a model, as a tester of [the rule for gates](../gates.md).
- **How it showed.** `try { build.files | each(f => deploy()) }` deployed the files of a failed build. And `after: [rows | first()]` in a `try` deployed, and then
  `parse_json` failed on a later row.
- **Cause.** The rule took kept files as a sign of success, and a built-in as stopped with its reader. Neither holds in a `try`.
- **Fix.** It assumes neither there, so both are refused.
- **Test.** `crates/lang/tests/language/gates.rs`.
