# stdout-skips-in-shared-log

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A run prints lines that repeat, such as statuses, with `>> log 2>&1`. Its root is killed just before it
  prints acknowledged ones. `resume` takes earlier, equal lines for those, never prints them, and exits with 0.
- **Likely cause.** (read) that of stdout-repeats-in-shared-log. crates/storage/src/sinks/printer.rs:116 keeps one `shift`
  for a root's life, and `Earlier::confirm` (printed_file.rs) counts a full match there as printed.
- **Tried.** Nothing yet.
- **A fix to try.** as there. Count a match as printed only at a place that is known to be that block's.
- **Test.** `checks/open-bugs/tests/stdout-skips-in-shared-log`, which is expected to fail.
