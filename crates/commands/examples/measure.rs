//! Measures the runner alone: `cargo run --release -p offshoot-commands --example measure`.

use bytes::Bytes;
use offshoot_commands::Runner;
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, Piece};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::Instant;

const PIECE_BYTES: usize = 256 << 10;
const PIECES: usize = 16 << 10;
const STARTS: u64 = 500;
const AT_ONCE: u64 = 300;

type Finished = mpsc::Receiver<CommandEvent>;

/// What is left to feed, and what has come back.
#[derive(Default)]
struct Flow {
    pieces_left: AtomicUsize,
    bytes_read: AtomicUsize,
}

fn main() -> std::io::Result<()> {
    if std::env::args().nth(1).is_some_and(|role| role == "guard") {
        offshoot_commands::guard_main()
    }
    offshoot_os::tune_allocator();
    offshoot_os::raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let (scratch, flow) = (tempfile::tempdir()?, Arc::new(Flow::default()));
    let guard = vec![std::env::current_exe()?.into(), "guard".into()];
    let (sender, finished) = mpsc::channel();
    let runner = Arc::new_cyclic(|runner: &Weak<Runner>| {
        let (runner, flow, piece) = (runner.clone(), flow.clone(), Piece::Data(vec![1; PIECE_BYTES].into()));
        let on_event = move |id, event| match (runner.upgrade(), event) {
            (Some(runner), CommandEvent::Fed { input }) => match flow.pieces_left.fetch_sub(1, Relaxed) {
                0 => runner.end_input(id, input),
                _ => runner.feed(id, input, vec![piece.clone()]),
            },
            (Some(runner), CommandEvent::Output { output, pieces }) => {
                let [Piece::Data(data)] = &pieces[..] else { panic!("stdout gives one piece at a time") };
                flow.bytes_read.fetch_add(data.len(), Relaxed);
                runner.read(id, output, PIECE_BYTES);
            }
            (_, event) => sender.send(event).unwrap(),
        };
        Runner::new(runtime.handle().clone(), scratch.path().into(), guard, Arc::new(on_event))
    });
    starts(&runner, &finished);
    memory(&runner, &finished)?;
    throughput(&runner, &finished, &flow);
    runtime.block_on(runner.shutdown(false));
    Ok(())
}

fn starts(runner: &Runner, finished: &Finished) {
    let start = Instant::now();
    for id in 0..STARTS {
        runner.spawn(id, command(&["true"], false));
        expect_success(finished);
    }
    println!("`true`, from spawn to finish: {:.2?}", start.elapsed() / STARTS as u32);
}

fn memory(runner: &Runner, finished: &Finished) -> std::io::Result<()> {
    let before = offshoot_os::peak_rss_bytes(std::process::id())?;
    (0..AT_ONCE).for_each(|id| runner.spawn(STARTS + id, command(&["sleep", "2"], false)));
    (0..AT_ONCE).for_each(|_| expect_success(finished));
    let after = offshoot_os::peak_rss_bytes(std::process::id())?;
    println!("{AT_ONCE} commands at once: peak memory {} KiB, up from {} KiB", after >> 10, before >> 10);
    Ok(())
}

fn throughput(runner: &Runner, finished: &Finished, flow: &Flow) {
    let (id, start) = (STARTS + AT_ONCE, Instant::now());
    flow.pieces_left.store(PIECES, Relaxed);
    runner.spawn(id, command(&["cat"], true));
    runner.feed(id, 0, Vec::new());
    runner.read(id, CommandOutput::Stdout, PIECE_BYTES);
    expect_success(finished);
    assert_eq!(flow.bytes_read.load(Relaxed), PIECES * PIECE_BYTES);
    println!("through `cat`: {:.2} GB/s", (PIECES * PIECE_BYTES) as f64 / 1e9 / start.elapsed().as_secs_f64());
}

fn expect_success(finished: &Finished) {
    assert_eq!(finished.recv(), Ok(CommandEvent::Finished(CommandOutcome::Accepted(0))));
}

fn command(argv: &[&'static str], stdin: bool) -> CommandSpec {
    CommandSpec {
        argv: argv.iter().copied().map(Bytes::from).collect(),
        stdin,
        check: Some(vec![0]),
        read: [true, false, false],
        ..CommandSpec::default()
    }
}
