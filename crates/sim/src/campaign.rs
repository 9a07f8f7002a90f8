//! Runs many seeds in worker processes. A release build aborts on a panic, so only a process can contain one.

use offshoot_sim::{Check, Failure, Options, Tally, Verdict, program_of, simulate};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::process::Command;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

/// Seeds for one worker process.
const BATCH_MAX: u64 = 500;
/// A seed that takes longer is stuck inside one call. The largest that are known take millions of steps, and 10 s.
const SEED_TIME_MAX: Duration = Duration::from_secs(60);
const EXAMPLES_MAX: usize = 6;
const KINDS_SHOWN_MAX: usize = 25;
const DETAIL_LINES_MAX: usize = 20;

/// The worker's side.
pub fn work(seeds: Range<u64>, options: &Options) -> io::Result<()> {
    let (alive, watch) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if std::iter::repeat_with(|| watch.recv_timeout(SEED_TIME_MAX)).find_map(Result::err)
            == Some(mpsc::RecvTimeoutError::Timeout)
        {
            eprintln!("a seed ran for more than {SEED_TIME_MAX:?}");
            std::process::exit(1);
        }
    });
    for seed in seeds {
        writeln!(io::stdout(), "{}", serde_json::to_string(&simulate(seed, options, None))?)?;
        alive.send(()).map_err(io::Error::other)?;
    }
    Ok(())
}

#[derive(Default)]
struct Kind {
    count: u64,
    /// The failures with the shortest programs: the program's length, the seed, and the particulars.
    examples: Vec<(usize, u64, String)>,
}

#[derive(Default)]
struct Summary {
    kinds: BTreeMap<(Check, String), Kind>,
    tally: Tally,
}

/// Gives whether every seed passed.
pub fn run(seeds: Range<u64>, options: &Options, jobs: usize) -> io::Result<bool> {
    let (started, count) = (Instant::now(), seeds.end - seeds.start);
    let batch = (count / jobs as u64 / 8).clamp(1, BATCH_MAX);
    let batches = Mutex::new(seeds.clone().step_by(batch as usize).map(|from| from..seeds.end.min(from + batch)));
    let next_batch = || batches.lock().expect("no thread panics").next();
    let (verdicts, received) = mpsc::sync_channel(BATCH_MAX as usize);
    let mut summary = Summary::default();
    std::thread::scope(|scope| {
        let supervisor =
            |verdicts| move || std::iter::from_fn(next_batch).try_for_each(|batch| supervise(batch, &verdicts));
        let threads: Vec<_> =
            std::iter::repeat_n(verdicts, jobs).map(|verdicts| scope.spawn(supervisor(verdicts))).collect();
        received.into_iter().for_each(|(seed, verdict)| summary.add(seed, verdict, options));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    summary.print(&mut io::stdout(), options)?;
    let (failed, seconds) =
        (summary.kinds.values().map(|kind| kind.count).sum::<u64>(), started.elapsed().as_secs_f64());
    let rate = count as f64 / seconds / jobs as f64;
    writeln!(
        io::stdout(),
        "{failed} of {count} seeds failed, in {seconds:.1} s ({rate:.0} a second for each of {jobs} jobs)"
    )?;
    Ok(failed == 0)
}

/// Runs a batch in a worker, and in another after each crash.
fn supervise(mut seeds: Range<u64>, verdicts: &mpsc::SyncSender<(u64, Verdict)>) -> io::Result<()> {
    while !seeds.is_empty() {
        let mut worker = Command::new(std::env::current_exe()?);
        let output = worker.args(std::env::args_os().skip(1)).arg(format!("--worker={seeds:?}")).output()?;
        let printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter().map_while(Result::ok);
        let crashed =
            (!output.status.success()).then(|| Verdict { failure: Some(crash(&output)), tally: Tally::new() });
        for (verdict, seed) in printed.chain(crashed).zip(seeds.by_ref()) {
            verdicts.send((seed, verdict)).map_err(io::Error::other)?;
        }
    }
    Ok(())
}

fn crash(output: &std::process::Output) -> Failure {
    let said = String::from_utf8_lossy(&output.stderr);
    let first = said.trim().lines().next().map_or_else(|| output.status.to_string(), str::to_string);
    Failure::new(Check::Crash, first.split_once("panicked ").map_or(&*first, |(_, place)| place), said.trim())
}

impl Summary {
    fn add(&mut self, seed: u64, verdict: Verdict, options: &Options) {
        verdict.tally.into_iter().for_each(|(what, count)| *self.tally.entry(what).or_default() += count);
        let Some(Failure { check, mut summary, detail }) = verdict.failure else { return };
        // A crash's numbers say where it happened. Any others would only split one kind into many.
        summary.retain(|letter| check == Check::Crash || !letter.is_ascii_digit());
        let kind = self.kinds.entry((check, summary)).or_default();
        kind.count += 1;
        kind.examples.push((program_of(seed, options).len(), seed, detail));
        kind.examples.sort();
        kind.examples.truncate(EXAMPLES_MAX);
    }

    fn print(&self, out: &mut impl Write, options: &Options) -> io::Result<()> {
        let mut kinds: Vec<_> = self.kinds.iter().collect();
        kinds.sort_by_key(|(_, kind)| std::cmp::Reverse(kind.count));
        for (_, kind) in kinds.iter().take(KINDS_SHOWN_MAX) {
            let (_, seed, detail) = &kind.examples[0];
            let detail: Vec<_> = detail.lines().take(DETAIL_LINES_MAX).collect();
            writeln!(out, "---- seed {seed}\n{}{}\n", program_of(*seed, options), detail.join("\n"))?;
        }
        let tally: Vec<_> = self.tally.iter().map(|(what, count)| format!("{what}: {count}")).collect();
        writeln!(out, "{}\n", tally.join(", "))?;
        for ((check, summary), kind) in kinds {
            let seeds: Vec<_> = kind.examples.iter().map(|(_, seed, _)| seed).collect();
            writeln!(out, "{:>7} {check:?}: {summary}; shortest {seeds:?}", kind.count)?;
        }
        Ok(())
    }
}
