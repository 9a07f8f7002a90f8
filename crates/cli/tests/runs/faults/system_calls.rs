//! System calls of real processes fail at random. Each run is right, or fails by the true cause and is right after `resume`.
//!
//! `SEEDS=0..2000` runs others than the usual seeds. A seed fixes the fault, though not how threads take their turns.

use crate::support::*;
use fastrand::Rng;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

const USUAL_SEEDS: &str = "0..240";
const JOBS: usize = 6;
/// A fault that lets no engine start takes this long to fail the run. A healthy start under `strace` can take 5 s.
const DEADLINE: &str = "60s";

const PROGRAM: &str = r#"treatment main() {
    let go = stdin() | count()
    if go > 0 {
        read("in/large") | xor(0) on engine() | write("out/whole")
        read("in/large") | append("out/log", replace: true)
        read("in/large") | stdout()
        read("in/a") | exec(["cat"]) | write("out/new/made")
        read_files("in/**") | write_files("out/tree")
    }
}"#;
const INPUTS: [(&str, usize); 4] = [("a", 1000), ("deep/b", 10), ("deep/empty", 0), ("large", 5 * MIB)];
/// Each has a private file from before the run.
const REPLACED: [&str; 4] = ["whole", "log", "tree/a", "tree/deep/b"];
const OLD: &[u8] = b"from before";

/// The files that take a plain `write`. One that only wakes a thread has no disk to fail.
const WRITTEN: [&str; 4] = ["printed", "state/events.jsonl", "state/outcome.json", "state/control.json"];

/// An error's name, and what the system calls it.
type Cause = (&'static str, &'static str);
const BROKEN: Cause = ("EIO", "Input/output error");
const FULL: Cause = ("ENOSPC", "No space left");
const NO_FILES: Cause = ("EMFILE", "Too many open files");
const NO_MEMORY: Cause = ("ENOMEM", "Cannot allocate memory");

/// The root dies as it is about to make the call.
const DEATH: Cause = ("KILL", "");

/// Every call that the root is seen to make, of these, is tried with each of its errors.
const CALLS: [(&str, &[Cause]); 8] = [
    ("openat open", &[BROKEN, FULL, NO_FILES, DEATH]),
    ("pwrite64 ftruncate mkdir mkdirat rename renameat renameat2 linkat symlink symlinkat", &[BROKEN, FULL, DEATH]),
    ("fsync fdatasync syncfs fsetxattr setxattr write", &[BROKEN, FULL, DEATH]),
    ("pread64 read getdents64 readlink lseek flock", &[BROKEN]),
    ("statx newfstatat lgetxattr getxattr", &[BROKEN, NO_MEMORY]),
    ("chmod fchmodat fchmod removexattr utimensat", &[BROKEN, DEATH]),
    ("unlink unlinkat rmdir", &[BROKEN, DEATH]),
    ("socket socketpair accept4 pipe2 eventfd2 epoll_create1", &[NO_FILES]),
];

#[derive(Debug)]
struct Fault {
    call: &'static str,
    cause: Cause,
    /// Which of each thread's calls fail, as `strace` reads it.
    when: String,
    /// Calls are counted from when the run has started, so that its start doesn't take all the low numbers.
    is_late: bool,
    /// The first `resume` meets the same fault.
    returns: bool,
}

struct Trial {
    folder: Folder,
}

impl Trial {
    fn new() -> Self {
        let folder = Folder::new();
        folder.write("main.flow", PROGRAM);
        INPUTS.iter().for_each(|(name, size)| drop(folder.input(&format!("in/{name}"), *size)));
        for name in REPLACED.map(|name| format!("out/{name}")) {
            folder.write(&name, OLD);
            fs::set_permissions(folder.path(&name), PermissionsExt::from_mode(0o640)).unwrap();
        }
        Self { folder }
    }

    /// Gives the exit code and the messages. `tracing` are the options of `strace`, if it is to be used.
    fn attempt(&self, is_resumed: bool, tracing: &[String], is_late: bool) -> (Option<i32>, String) {
        let (folder, binary) = (&self.folder, crate::places::binary());
        let strace = || {
            let mut strace = folder.command("strace");
            strace.args(["-f", "-qq", "-b", "execve", "-o", "calls"]).args(tracing);
            strace
        };
        let is_wrapped = !tracing.is_empty() && !is_late;
        let mut command = if is_wrapped { strace() } else { folder.command(&binary) };
        command.args(is_wrapped.then_some(&binary));
        command.args(match is_resumed {
            true => &["resume", "state", "--compare-stdin"][..],
            false => &["run", "main.flow", "--state", "state"],
        });
        let printed = File::options().append(true).create(true).open(folder.path("printed")).unwrap();
        command.args(["-q", "--deadline", DEADLINE]).stdin(Stdio::piped()).stdout(printed);
        let mut root = command.stderr(File::create(folder.path("said")).unwrap()).spawn().unwrap();
        let tracer = is_late.then(|| {
            wait_until("the run waited for its input", || folder.has("state/data/stdin"));
            let tracer = strace().arg(format!("-p{}", root.id())).spawn().unwrap();
            wait_until("strace attached", || processes::is_traced(root.id()) || root.try_wait().unwrap().is_some());
            tracer
        });
        _ = root.stdin.take().unwrap().write_all(b"go");
        wait_until("the root exited", || root.try_wait().unwrap().is_some());
        tracer.map(|mut tracer| tracer.wait().unwrap());
        (root.wait().unwrap().code(), folder.text("said"))
    }

    /// Each output is as it was or as it should be, and those that grow may be short.
    fn check_outputs(&self, is_complete: bool) {
        let folder = &self.folder;
        let tree = INPUTS.map(|(name, _)| (format!("out/tree/{name}"), name));
        let others = [("out/whole", "large"), ("out/log", "large"), ("printed", "large"), ("out/new/made", "a")];
        for (output, input) in others.map(|(output, input)| (output.to_owned(), input)).into_iter().chain(tree) {
            let (seen, right) = (fs::read(folder.path(&output)).ok(), folder.read(&format!("in/{input}")));
            let is_replaced = REPLACED.iter().any(|name| output == format!("out/{name}"));
            let is_as_before = seen.as_deref() == is_replaced.then_some(OLD);
            let has_begun =
                matches!(&*output, "out/log" | "printed") && seen.as_ref().is_some_and(|it| right.starts_with(it));
            assert!(seen == Some(right) || !is_complete && (is_as_before || has_begun), "`{output}` is wrong");
            assert!(!is_replaced || folder.path(&output).metadata().unwrap().permissions().mode() & 0o037 == 0);
        }
    }
}

/// For each call, the most times that one thread makes it in a run with no fault.
fn call_counts() -> Vec<(&'static str, &'static [Cause], usize)> {
    let trial = Trial::new();
    assert_eq!(trial.attempt(false, &["-e".into(), "trace=%file,%desc,%net".into()], false).0, Some(0));
    trial.check_outputs(true);
    let (calls, mut counts) = (trial.folder.text("calls"), HashMap::<_, usize>::new());
    for (thread, rest) in calls.lines().filter_map(|line| line.split_once(' ')) {
        *counts.entry((thread, rest.trim_start().split('(').next().unwrap())).or_default() += 1;
    }
    let most = |call| counts.iter().filter(|((_, seen), _)| *seen == call).map(|(_, count)| *count).max();
    let all = CALLS.iter().flat_map(|(calls, causes)| calls.split(' ').map(move |call| (call, *causes)));
    all.filter_map(|(call, causes)| Some((call, causes, most(call)?))).collect()
}

impl Fault {
    fn tracing(&self, folder: &Folder) -> Vec<String> {
        let Self { call, cause, when, .. } = self;
        let kind = if *cause == DEATH { "signal" } else { "error" };
        let paths = WRITTEN.iter().filter(|_| *call == "write");
        let paths = paths.map(|name| format!("--trace-path={}", folder.path(name).display()));
        [format!("--trace={call}"), format!("--inject={call}:{kind}={}:when={when}", cause.0)]
            .into_iter()
            .chain(paths)
            .collect()
    }

    fn explains(&self, code: Option<i32>, said: &str) -> bool {
        match code {
            None => self.cause == DEATH,
            // The system's loader.
            Some(127) => said.contains("shared libraries"),
            Some(1 | 2 | 3 | 5) => self.cause != DEATH && said.contains(self.cause.1),
            Some(_) => false,
        }
    }
}

/// Returns whether the fault failed the run.
fn try_fault(fault: &Fault) -> bool {
    let (trial, mut faults_left) = (Trial::new(), 1 + usize::from(fault.returns));
    let (mut is_resumed, mut story) = (false, Story(format!("{fault:?}")));
    for attempt in 0.. {
        let tracing = if faults_left > 0 { fault.tracing(&trial.folder) } else { Vec::new() };
        let (code, said) = trial.attempt(is_resumed, &tracing, fault.is_late && attempt == 0);
        let calls = trial.folder.text("calls");
        let injected =
            calls.lines().filter(|line| faults_left > 0 && (line.contains("INJECTED") || line.ends_with("= ?")));
        story.0 += &format!("\n{}\nexit {code:?}: {said}", Vec::from_iter(injected.take(6)).join("\n"));
        trial.check_outputs(code == Some(0));
        if code == Some(0) {
            trial.folder.assert_no_process_is_left();
            // A disk that refuses to remove something is the one excuse.
            assert!(trial.folder.leftovers().is_empty() || said.contains("can't remove"), "staging is left");
            return attempt > 0;
        }
        if is_resumed && attempt <= 3 && said.contains("holds no run") {
            is_resumed = false;
        } else {
            assert!(faults_left > 0 && fault.explains(code, &said), "it didn't fail by the true cause");
            (faults_left, is_resumed) = (faults_left - 1, true);
        }
    }
    unreachable!("an attempt with no fault ends the loop")
}

/// It is told if the trial fails.
struct Story(String);

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}\n", self.0);
        }
    }
}

#[test]
#[ignore = "needs root and strace"]
fn a_run_is_right_or_fails_by_the_true_cause_and_resumes() {
    let seeds = std::env::var("SEEDS").unwrap_or(USUAL_SEEDS.into());
    let (first, end) =
        seeds.split_once("..").map(|(first, end)| (first.parse().unwrap(), end.parse().unwrap())).unwrap();
    let (counts, next, failed_runs) = (call_counts(), AtomicU64::new(first), AtomicUsize::new(0));
    let draw = |seed| {
        let mut random = Rng::with_seed(seed);
        let (call, causes, count) = *random.choice(&counts).unwrap();
        let when =
            format!("{}{}", 1 + (random.f64().powi(2) * count as f64) as usize, ["", "", "+", "+3"][random.usize(..4)]);
        Fault { call, cause: *random.choice(causes).unwrap(), when, is_late: random.bool(), returns: random.bool() }
    };
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < end);
        let is_wrong = |seed: &u64| {
            let outcome = std::panic::catch_unwind(|| try_fault(&draw(*seed)));
            outcome.map(|failed| failed_runs.fetch_add(failed.into(), Relaxed)).is_err()
        };
        Vec::from_iter(seeds.filter(is_wrong).map(|seed| format!("{seed}: {:?}", draw(seed))))
    };
    let wrong: Vec<_> =
        std::thread::scope(|scope| [(); JOBS].map(|()| scope.spawn(work)).map(|job| job.join().unwrap()).concat());
    println!("{failed_runs:?} of {} runs failed, and were resumed", end - first);
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(failed_runs.into_inner() as u64 * 10 >= end - first, "too few faults landed");
}
