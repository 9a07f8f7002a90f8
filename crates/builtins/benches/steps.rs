//! The speed of each built-in alone, on one thread: `cargo bench -p offshoot-builtins`. Names select cases.

#[path = "../tests/builtins/values.rs"]
mod values;

use bytes::Bytes;
use offshoot_graph::BinaryOp::{Add, Greater};
use offshoot_graph::Expr::{self, Const, Var};
use offshoot_graph::{Function, Piece, Shape, Type, Value};
use offshoot_treatment::{Input, Output, Registry, Start, Want};
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;
use values::*;

const LINES: usize = 1_000_000;
const PIECE_BYTES: usize = 256 << 10;
const ROUNDS: usize = 7;

struct Case<'a> {
    /// The built-in's name, and then any words.
    label: &'a str,
    shapes: [Shape; 2],
    args: &'a [Value],
    lambdas: &'a [Expr],
}

struct Bench {
    registry: Registry,
    scratch: PathBuf,
    selected: Vec<String>,
}

impl Bench {
    fn run(&self, case: &Case<'_>, mut input: impl Iterator<Item = Piece>, mut take: impl FnMut(Piece)) {
        let name = case.label.split(' ').next().unwrap();
        let mut treatment = (self.registry.get(name).unwrap().start)(Start {
            name,
            path: &[],
            args: case.args,
            lambdas: case.lambdas,
            inputs: &case.shapes[..1],
            output: &case.shapes[1],
            state: None,
            generation: 0,
            value_bytes_max: 32 << 20,
            scratch: &self.scratch,
        })
        .unwrap();
        loop {
            let given = match treatment.wants() {
                Want::Nothing => return,
                Want::Room => Input::Room,
                Want::Input(_) => input.next().map_or(Input::End, Input::Piece),
            };
            let mut out = Output::new(PIECE_BYTES);
            treatment.step(given, &mut out).unwrap();
            out.pieces.into_iter().for_each(&mut take);
        }
    }

    /// Prints the time that `work` takes for each of its `units`.
    fn report(&self, label: &str, units: usize, work: impl Fn()) {
        if self.selected.is_empty() || self.selected.iter().any(|name| label.starts_with(name)) {
            let mut seconds = [(); ROUNDS].map(|()| {
                let began = Instant::now();
                work();
                began.elapsed().as_secs_f64()
            });
            seconds.sort_by(f64::total_cmp);
            let [best, median, worst] = [0, ROUNDS / 2, ROUNDS - 1].map(|rank| seconds[rank] * 1e9 / units as f64);
            println!("{label:32} {median:8.1} ns ({best:.1} to {worst:.1})");
        }
    }

    /// Reports on `runs` runs, and gives the output of one.
    fn time(&self, case: Case<'_>, input: &[Piece], runs: usize, units: usize) -> Vec<Piece> {
        let run = |_| self.run(&case, input.iter().cloned(), |piece| drop(black_box(piece)));
        self.report(case.label, units, || (0..runs).for_each(run));
        let mut output = Vec::new();
        self.run(&case, input.iter().cloned(), |piece| output.push(piece));
        output
    }

    /// Runs each case on a thread of its own, over the output of the one before.
    fn chain(&self, cases: &[Case<'_>], input: &[Piece]) {
        const QUEUE_PIECES_MAX: usize = 4;
        std::thread::scope(|scope| {
            let mut pieces: Box<dyn Iterator<Item = Piece> + Send> = Box::new(input.iter().cloned());
            for case in cases {
                let (sender, receiver) = std::sync::mpsc::sync_channel(QUEUE_PIECES_MAX);
                let input = std::mem::replace(&mut pieces, Box::new(receiver.into_iter()));
                scope.spawn(move || self.run(case, input, |piece| sender.send(piece).unwrap()));
            }
            pieces.for_each(drop);
        });
    }
}

/// Lines of 50 bytes on average, a quarter of them with DEBUG.
fn log() -> Vec<Piece> {
    let mut random = fastrand::Rng::with_seed(1);
    let mut line = |number| {
        let level = ["DEBUG", "INFO", "WARN", "ERROR"][random.usize(..4)];
        let message: String = (0..random.usize(14..40)).map(|_| random.lowercase()).collect();
        format!("{number:09} {level} {} {message}\n", random.u32(100_000..101_000))
    };
    let log = Bytes::from((0..LINES).map(&mut line).collect::<String>());
    log.chunks(PIECE_BYTES).map(|piece| Piece::Data(log.slice_ref(piece))).collect()
}

fn main() {
    offshoot_os::tune_allocator();
    let selected = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let mut bench = Bench { registry: Registry::default(), scratch: std::env::temp_dir(), selected };
    offshoot_builtins::register(&mut bench.registry);
    let per_line = |label, input: &[Piece], shapes, args: &[Value], lambdas: &[Expr]| {
        bench.time(Case { label, shapes, args, lambdas }, input, 1, LINES)
    };
    let (log, constant) = (log(), |value| Const(text(value)));

    println!("For each line of 50 bytes:");
    let lines = per_line("lines", &log, [BYTES, STRINGS], &[], &[]);
    let no_debug = [Expr::Not(call(Function::Contains, [Var(0), constant("DEBUG")]).into())];
    let quote = [Expr::Interpolate(vec![constant("> "), Var(0)])];
    per_line("filter contains", &lines, [STRINGS; 2], &[], &no_debug);
    per_line(
        "filter matches",
        &lines,
        [STRINGS; 2],
        &[],
        &[call(Function::Matches, [Var(0), constant(r"WARN \d+7 ")])],
    );
    per_line("map interpolate", &lines, [STRINGS; 2], &[], &quote);
    per_line("unlines", &lines, [STRINGS, BYTES], &[], &[]);
    let stage = |label, shapes, lambdas| Case { label, shapes, args: &[], lambdas };
    let stages = [
        stage("lines", [BYTES, STRINGS], &[]),
        stage("filter", [STRINGS; 2], &no_debug),
        stage("map", [STRINGS; 2], &quote),
        stage("unlines", [STRINGS, BYTES], &[]),
    ];
    let long_log = [&log[..]; 10].concat();
    bench.report("chain of four, on four threads", 10 * LINES, || bench.chain(&stages, &long_log));
    let word = |place| Expr::Index(call(Function::Split, [Var(0), constant(" ")]).into(), Const(int(place)).into());
    per_line("map split", &lines, [STRINGS; 2], &[], &[word(1)]);
    let row = Shape::Stream(record_type([("code", Type::Int), ("line", Type::String)]));
    let to_row = Expr::Record(vec![call(Function::ToInt, [word(2)]), Var(0)]);
    let rows = per_line("map to a record", &lines, [STRINGS, row.clone()], &[], &[to_row]);
    per_line("filter a field", &rows, [OTHER; 2], &[], &[binary(field(0, 0), Greater, Const(int(100_500)))]);
    per_line("fold a field", &rows, [OTHER, INTS], &[int(0)], &[binary(Var(1), Add, field(2, 0))]);
    per_line("sort_by a field, on disk", &rows, [OTHER; 2], &[], &[field(0, 0)]);
    let json = per_line("to_json", &rows, [row.clone(), BYTES], &[], &[]);
    per_line("parse_json", &json, [BYTES, row], &[], &[]);
    per_line("xor", &log, [BYTES; 2], &[int(15)], &[]);
    per_line("sha256", &log, [BYTES, STRINGS], &[], &[]);
    per_line("blake3", &log, [BYTES, STRINGS], &[], &[]);
    per_line("content_chunks", &log, [BYTES, FILES], &[int(1 << 20)], &[]);
    per_line("unzstd", &per_line("zstd", &log, [BYTES; 2], &[int(3)], &[]), [BYTES; 2], &[], &[]);
    per_line("gunzip", &per_line("gzip at level 1", &log, [BYTES; 2], &[int(1)], &[]), [BYTES; 2], &[], &[]);

    println!("For each whole run over 64 bytes:");
    for (label, args) in [("xor", &[int(15)][..]), ("sha256", &[]), ("random_bytes", &[int(64), int(1)])] {
        let case = Case { label, shapes: [BYTES; 2], args, lambdas: &[] };
        bench.time(case, &[Piece::Data(Bytes::from_static(&[0; 64]))], 100_000, 100_000);
    }
}
