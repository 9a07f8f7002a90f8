//! A root that can't find out whether the run is still its own lets no engine work beyond its last lease.

use super::stores::{Bucket, assert_exits, offshoot, start_store};
use super::{reply, serve_bodies};
use crate::support::processes::Signal;
use crate::support::*;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A root asks this often before its lease is over.
const QUESTIONS: usize = 3;
/// A request is sent this often before it is given up.
const SILENCES_MAX: usize = 4;

/// Once it is set, the store does what a root asks, but keeps some of its answers.
struct Deafness {
    /// By the request's head and the answer's status.
    keeps: fn(&str, &str) -> bool,
    is_set: AtomicBool,
    kept: AtomicUsize,
    drops_puts: AtomicBool,
}

impl Deafness {
    fn new(keeps: fn(&str, &str) -> bool) -> Arc<Self> {
        Arc::new(Self { keeps, is_set: false.into(), kept: 0.into(), drops_puts: false.into() })
    }

    fn start_root(self: &Arc<Self>, folder: &Folder, bucket: &Arc<Mutex<Bucket>>, options: &str) -> Child {
        let (deafness, bucket) = (self.clone(), bucket.clone());
        let store = serve_bodies(move |_, request, body, socket| {
            if !request.contains("\nhost: ") {
                return Ok(());
            }
            let (status, body) = match &mut *bucket.lock().unwrap() {
                _ if deafness.drops_puts.load(SeqCst) && request.starts_with("PUT") => ("200 OK".into(), Vec::new()),
                bucket => bucket.answer(request, body),
            };
            if deafness.is_set.load(SeqCst) && request.contains("/state/record/") && (deafness.keeps)(request, &status)
            {
                deafness.kept.fetch_add(1, SeqCst);
                return std::io::copy(socket, &mut std::io::sink()).map(drop);
            }
            reply(socket, &format!("{status}\r\netag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT"), &body)
        });
        let line = format!("run p.flow --state s3://test/state {options}");
        offshoot(folder, &store, &line).stdout(Stdio::null()).spawn().unwrap()
    }

    fn await_kept(&self, count: usize) {
        wait_until("the root lacks answers", || self.kept.load(SeqCst) >= count);
    }
}

/// A second attempt fails if the first is still there.
const ALONE: &str = r#"sh('''
    exec 9> "$LC_TEST_FOLDER/lock"; flock -n 9
    [ "$(tally start)" = 1 ] || exit 0
    trap 'hold grace' TERM; hold work || :''', freeze: false) on engine()"#;

fn successor(folder: &Folder, bucket: &Arc<Mutex<Bucket>>) -> Command {
    let store = start_store(bucket, |bucket, request, body| Some(bucket.answer(request, body)));
    let mut successor = offshoot(folder, &store, "resume s3://test/state --events later-events");
    successor.env(offshoot_storage::LOCAL_STATE_VARIABLE, folder.path("copies"));
    successor
}

#[test]
fn a_drained_command_is_gone_before_a_successor_starts_it_again() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let deafness = Deafness::new(|request, _| request.starts_with("GET"));
    folder.write("p.flow", format!("treatment main() {{ {ALONE} }}"));
    let mut first = deafness.start_root(&folder, &bucket, "--lease 8s --grace 1h --events events");
    wait_until("the command runs", || folder.tally("work") == 1);
    folder.signal(engine_pid(&folder), Signal::TERM);
    wait_until("it is in its grace", || folder.tally("grace") == 1);

    deafness.is_set.store(true, SeqCst);
    deafness.await_kept(1);
    let mut successor = successor(&folder, &bucket);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_exits(&mut successor, 0));
        // A root that ends would take its engine with it.
        deafness.await_kept(QUESTIONS);
        folder.signal(first.id(), Signal::STOP);
    });
    first.kill().and_then(|()| first.wait()).unwrap();
    assert_eq!(folder.tally("start"), 2);
}

#[test]
fn a_fence_is_found_behind_a_save_that_has_had_no_answer() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let deafness = Deafness::new(|request, _| request.starts_with("PUT"));
    folder.write("p.flow", format!("treatment main() {{ {ALONE}\nsh(\"hold save; echo saved\") | stdout() }}"));
    let mut first = deafness.start_root(&folder, &bucket, "--lease 8s");
    wait_until("the command runs", || folder.tally("work") == 1);
    deafness.is_set.store(true, SeqCst);
    folder.release("save");
    deafness.await_kept(1);
    assert_exits(&mut successor(&folder, &bucket), 0);
    first.kill().and_then(|()| first.wait()).unwrap();
    assert_eq!(folder.tally("start"), 2);
}

#[test]
fn it_is_also_found_if_that_save_has_been_removed() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let deafness = Deafness::new(|request, _| request.starts_with("PUT"));
    folder.write("p.flow", format!("treatment main() {{ {ALONE}\nsh(\"hold save; echo saved\") | stdout() }}"));
    let mut first = deafness.start_root(&folder, &bucket, "--lease 4s");
    wait_until("the commands run", || folder.tally("work") == 1 && folder.tally("save") == 1);
    deafness.is_set.store(true, SeqCst);
    folder.release("save");
    deafness.await_kept(1);
    {
        // As a successor leaves it. The root's second try can't put the save back.
        let mut bucket = bucket.lock().unwrap();
        let save = bucket.records().pop().unwrap();
        let (series, number) = save.rsplit_once('/').unwrap();
        bucket.objects.remove(&save);
        bucket.objects.insert(format!("{series}/{:020}", number.parse::<u64>().unwrap() + 1), b"a fence".into());
        deafness.drops_puts.store(true, SeqCst);
    }
    wait_until("the root has ended", || first.try_wait().unwrap().is_some());
    assert!(deafness.kept.load(SeqCst) < SILENCES_MAX, "it ended only when the save gave up");
}

#[test]
fn a_roots_own_command_is_gone_before_a_successor_starts_it_again() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let deafness = Deafness::new(|request, _| request.starts_with("GET"));
    folder.write("p.flow", format!("treatment main() {{ {} }}", ALONE.replace(" on engine()", "")));
    let mut first = deafness.start_root(&folder, &bucket, "--lease 8s");
    wait_until("the command runs", || folder.tally("work") == 1);
    deafness.is_set.store(true, SeqCst);
    deafness.await_kept(1);
    assert_exits(&mut successor(&folder, &bucket), 0);
    first.kill().and_then(|()| first.wait()).unwrap();
    assert_eq!(folder.tally("start"), 2);
}

/// The successor's fences reach the store only once the root has taken their numbers, unless that is making way.
#[test]
fn a_root_that_outruns_its_successor_makes_way() {
    let (folder, bucket) = (Folder::new(), Arc::<Mutex<Bucket>>::default());
    folder.write("p.flow", r#"treatment main() { range(1000000) | each(n => sh("echo tick"), width: 1) | stdout() }"#);
    let has_read_plea = Arc::new(AtomicBool::new(false));
    let flag = has_read_plea.clone();
    let near = start_store(&bucket, move |bucket, request, body| {
        let answer = bucket.answer(request, body);
        flag.fetch_or(request.starts_with("GET") && request.contains("/outrun") && answer.0.starts_with("200"), SeqCst);
        Some(answer)
    });
    let mut first =
        offshoot(&folder, &near, "run p.flow --state s3://test/state").stdout(Stdio::null()).spawn().unwrap();
    wait_until("the root saves", || bucket.lock().unwrap().records().len() > 3);
    let far = serve_bodies(move |_, request, body, socket| {
        let Some(target) = request.split(' ').nth(1).filter(|_| request.contains("\nhost: ")) else { return Ok(()) };
        let is_taken = || bucket.lock().unwrap().objects.contains_key(target.trim_start_matches("/test/"));
        if request.starts_with("PUT") && target.contains("/record/") {
            wait_until("the root is ahead, or makes way", || is_taken() || has_read_plea.load(SeqCst));
        }
        let (status, body) = bucket.lock().unwrap().answer(request, body);
        reply(socket, &format!("{status}\r\netag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT"), &body)
    });
    let mut second = offshoot(&folder, &far, "resume s3://test/state");
    second.env(offshoot_storage::LOCAL_STATE_VARIABLE, folder.path("copies")).stdout(Stdio::null());
    let mut second = second.spawn().unwrap();
    wait_until("the root has ended", || first.try_wait().unwrap().is_some());
    second.kill().and_then(|()| second.wait()).unwrap();
    assert_eq!(first.wait().unwrap().code(), Some(1));
}

fn engine_pid(folder: &Folder) -> u32 {
    let pid = || {
        let text = folder.text("events");
        let events = text.lines().flat_map(serde_json::from_str::<serde_json::Value>);
        events.filter(|event| event["event"] == "engine_started").find_map(|event| event["pid"].as_u64())
    };
    wait_until("an engine has started", || pid().is_some());
    pid().unwrap() as u32
}

/// Such a save may have begun before a successor's fence.
#[test]
fn a_save_that_ends_while_questions_go_unanswered_renews_no_lease() {
    const LEASE: Duration = Duration::from_secs(4);
    let (folder, bucket) = (Folder::new(), Arc::default());
    let deafness = Deafness::new(|_, status| status.starts_with("404"));
    folder.write(
        "p.flow",
        r#"treatment main() {
            range(100000) | each(n => sh("sleep 0.1; echo tick"), width: 1) | stdout()
            sh("tally late", after: [sh("hold gate")]) on engine()
        }"#,
    );
    let mut root = deafness.start_root(&folder, &bucket, &format!("--lease {LEASE:?}"));
    wait_until("the run has begun", || folder.tally("gate") == 1);
    deafness.is_set.store(true, SeqCst);
    // By then its last lease is over. Any renewal would come in the next.
    std::thread::sleep(LEASE);
    folder.release("gate");
    std::thread::sleep(LEASE);
    assert_eq!(root.try_wait().unwrap(), None);
    root.kill().and_then(|()| root.wait()).unwrap();
    assert_eq!(folder.tally("late"), 0);
}
