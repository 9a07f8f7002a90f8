//! Times sources and sinks with no engine around them: `cargo bench -p offshoot-storage -- FOLDER [CASE]`.
//! With an `s3://` URL as FOLDER, it times object storage.

#[path = "../tests/harness/mod.rs"]
mod harness;

use harness::*;
use offshoot_graph::Piece;
use offshoot_treatment::{Input, Want};
use std::path::Path;
use std::time::Instant;

fn timed<T>(what: &str, units: f64, unit: &str, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    let (seconds, peak) =
        (start.elapsed().as_secs_f64(), offshoot_os::peak_rss_bytes(std::process::id()).unwrap() >> 20);
    println!("{what:32} {seconds:8.4} s {:12.2} {unit}/s, peak {peak} MiB", units / seconds);
    result
}

/// Reads a source to its end, and gives the number of bytes and of files.
fn consume(engine: &Engine, name: &str, path: &str) -> (usize, usize) {
    let (mut source, mut bytes, mut files) = (engine.start(name, 0, &[path], None).unwrap(), 0, 0);
    while source.0.wants() == Want::Room {
        for piece in source.step(Input::Room, 1 << 20).unwrap() {
            match piece {
                Piece::Data(data) => bytes += data.len(),
                Piece::FileStart(_) => files += 1,
                Piece::FileEnd => {}
            }
        }
    }
    (bytes, files)
}

fn stream(base: &Path, out: &str, mebibytes: usize) {
    let (path, block, gigabytes) = (format!("{out}/big"), data(&random(1, 1 << 20)), (mebibytes << 20) as f64 / 1e9);
    let engine = Engine::create(base);
    let mut sink = engine.start("write", 1, &[&path], None).unwrap();
    let state = timed("write: stage", gigabytes, "GB", || {
        (0..mebibytes).for_each(|_| sink.feed(&block).unwrap());
        sink.end().unwrap()
    });
    timed("write: commit", 1.0, "commits", || engine.commit(&state).unwrap());
    let reader = Engine::create_at(&base.join("reader"), base);
    assert_eq!(timed("read", gigabytes, "GB", || consume(&reader, "read", &path)).0, mebibytes << 20);
}

fn trivial_runs(base: &Path, out: &str) {
    timed("create, write, commit, finish", 50.0, "runs", || {
        for run in 0..50 {
            let engine = Engine::create_at(&base.join(format!("state{run}")), base);
            engine.save("write", 1, &format!("{out}/{run}"), &data(b"x")).unwrap();
            engine.store.finish(true).unwrap();
        }
    });
}

fn small_writes(base: &Path, out: &str, count: u64) {
    let engine = Engine::create(base);
    for (round, batch) in [100, 1000].into_iter().enumerate() {
        timed(&format!("write: {batch} to a commit"), count as f64, "files", || {
            for first in (round as u64 * count..).step_by(batch).take(count as usize / batch) {
                let stage = |index| engine.stage("write", index, &format!("{out}/{index}"), &data(b"x")).unwrap();
                let acks: Vec<_> = (first..).take(batch).map(stage).collect();
                engine.store.commit(b"", &acks.iter().map(Vec::as_slice).collect::<Vec<_>>()).unwrap();
            }
        });
    }
}

fn tree(base: &Path, out: &str, count: usize) {
    let engine = Engine::create(base);
    let mut sink = engine.start("write_files", 1, &[out], None).unwrap();
    let state = timed("write_files: stage", count as f64, "files", || {
        (0..count).for_each(|index| sink.feed(&file(&format!("{}/{index}", index / 1000), b"tiny")).unwrap());
        sink.end().unwrap()
    });
    timed("write_files: commit", count as f64, "files", || engine.commit(&state).unwrap());
    drop((sink, engine));
    let reader = Engine::create_at(&base.join("reader"), base);
    let read = timed("read_files", count as f64, "files", || consume(&reader, "read_files", &format!("{out}/**")));
    assert_eq!(read, (4 * count, count));
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with("--")).collect();
    let Some(folder) = args.first() else { return println!("give a folder to work in") };
    let is_remote = folder.starts_with("s3://");
    for case in ["stream", "trivial", "small", "tree"] {
        if args.get(1).is_some_and(|wanted| wanted != case) {
            continue;
        }
        let base = if is_remote { tempfile::tempdir() } else { tempfile::tempdir_in(folder) }.unwrap();
        let out = if is_remote { format!("{folder}/{case}") } else { "out".into() };
        match case {
            "stream" => stream(base.path(), &out, if is_remote { 1024 } else { 4096 }),
            "trivial" => trivial_runs(base.path(), &out),
            "small" => small_writes(base.path(), &out, if is_remote { 1000 } else { 10_000 }),
            _ => tree(base.path(), &out, if is_remote { 3000 } else { 1_000_000 }),
        }
    }
}
