# damaged-stdout-printed

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A run ends with bytes of `stdout` that are acknowledged but not yet printed. Their copy in the state
  folder is damaged.
- **Likely cause.** the printer reads segments and checks only their length (crates/storage/src/sinks/printer.rs:309).
  `Segmented::holds` takes all that is acknowledged as given (staging/segmented.rs:128), though for `stdout` those bytes are
  yet to be used.
- **Elsewhere.** see `edited-staging-published`, for a root that lives.
- **Tried.** Nothing yet.
- **A fix to try.** journal the CRC with each printed offset, or checksum the segments' blocks, and check what is left before
  any of it is printed.
- **Test.** `checks/open-bugs/tests/damaged-stdout-printed`, which is expected to fail.
