//! What is passed on is what an undisturbed command printed.

use crate::support::*;
use offshoot_graph::CommandEvent::{Finished, Output};
use offshoot_graph::{CommandOutcome::*, CommandSpec};

#[test]
fn nothing_that_is_printed_after_a_shutdowns_signal_can_be_used_early() {
    let script = sh("kill $PPID; while grep -q '^ShdPnd:.*[4-7c-f]...$' /proc/$PPID/status; do :; done; echo so far");
    for spec in [CommandSpec { repeatable: true, ..script.clone() }, CommandSpec { check: None, ..script }] {
        let (outcome, record) = Bench::new().run(spec, vec![]);
        assert_eq!((outcome, record.stdout().as_str()), (Lost, ""));
    }
}

#[test]
fn pages_that_a_writer_lends_are_read_before_it_may_fill_them_again() {
    let writer = "import ctypes, fcntl, mmap
libc, size = ctypes.CDLL(None), fcntl.fcntl(1, fcntl.F_GETPIPE_SZ)
buffers = [mmap.mmap(-1, size) for _ in range(2)]
for turn in range(256):
    buffer, sent = buffers[turn % 2], 0
    buffer[:] = bytes([turn]) * size
    while sent < size:
        part = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + sent, size - sent)
        sent += libc.vmsplice(1, part, ctypes.c_size_t(1), 0)";
    let (outcome, record) = Bench::new().run(exec(&["python3", "-c", writer]), vec![]);
    let bytes = record.bytes(offshoot_graph::CommandOutput::Stdout);
    assert_eq!(outcome, Accepted(0));
    assert!(bytes.chunks(bytes.len() / 256).zip(0..=255).all(|(part, turn)| part.iter().all(|&byte| byte == turn)));
}

/// Requests are large, and the writer is mostly fast enough to be gathered.
#[test]
fn a_fast_output_is_whole_through_pauses_and_lent_pages() {
    let writer = "import ctypes, fcntl, mmap, os, time
libc, size = ctypes.CDLL(None), fcntl.fcntl(1, fcntl.F_GETPIPE_SZ)
buffers = [mmap.mmap(-1, size) for _ in range(2)]
for turn in range(1024):
    buffer, sent = buffers[turn % 2], 0
    buffer[:] = bytes([turn % 256]) * size
    while sent < size:
        part = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + sent, size - sent)
        sent += libc.vmsplice(1, part, ctypes.c_size_t(1), 0) if turn > 500 else os.write(1, buffer[sent:])
    if turn % 200 == 199:
        time.sleep(0.03)";
    let (bench, output, mut bytes) = (Bench::new(), offshoot_graph::CommandOutput::Stdout, Vec::new());
    bench.runner.spawn(1, exec(&["python3", "-c", writer]));
    for bytes_max in [1 << 20, 300_000, 1 << 20, 1 << 20, 700_001].into_iter().cycle() {
        bench.runner.read(1, output, bytes_max);
        match bench.events.iter().map(|it| it.1).find(|it| matches!(it, Output { .. } | Finished(_))).unwrap() {
            Output { pieces, .. } => {
                assert!((1..=bytes_max).contains(&pieces[0].parts().1.len()));
                bytes.extend_from_slice(&pieces[0].parts().1);
            }
            end => {
                assert!(matches!(end, Finished(Accepted(0))), "{end:?}");
                break;
            }
        }
    }
    assert_eq!(bytes.len() % 1024, 0);
    let mut parts = bytes.chunks(bytes.len() / 1024).zip((0..=255).cycle());
    assert!(parts.all(|(part, turn)| part.iter().all(|&byte| byte == turn)));
}

#[test]
fn the_kill_with_which_timeout_ends_itself_is_a_status() {
    let bench = Bench::new();
    assert_eq!(bench.run(exec(&["timeout", "-s", "KILL", "0.01", "sleep", "300"]), vec![]).0, Rejected(137));
    for victim in ["$PPID", "$$"] {
        let script = format!("kill -KILL {victim}; sleep 300");
        assert_eq!(bench.run(exec(&["timeout", "300", "sh", "-c", &script]), vec![]).0, Killed, "{victim}");
    }
}
