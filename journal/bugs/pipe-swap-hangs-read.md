# pipe-swap-hangs-read

Status: fixed
Class: B
Group: 20

- **Found by** a model, on 0.5.0.
- **More** is in [file-replaced-by-pipe-hangs](file-replaced-by-pipe-hangs.md).
- **Fix.** `offshoot_os::open_plain` opens without blocking, and then looks. The sources, a walk of a tree and a snapshot's hashing use it.
- **Test.** `a_named_pipe_with_no_writer_is_refused_at_once`, in `crates/os`. The race itself was never seen.
