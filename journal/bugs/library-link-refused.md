# library-link-refused

Status: open
Class: C
Group: 1
Summary: A library behind a symbolic link has `use "../common.flow"`. The program has another file of that name, and is refused.

- **Found by** a model.
- **How it showed.** A library behind a symbolic link has `use "../common.flow"`. The program has another file of that name,
  and is refused.
- **Likely cause.** crates/lang/src/load.rs:45. Files are known by their paths with `..` taken out as text.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** keep the `..` in the name of a file for which it follows a link. `submit` also renames files without `..`, so it must change
  with the loader, or it would send one file for both.
- **Test.** `checks/open-bugs/tests/library-link-refused`, which is expected to fail.
