//! A root that can't find out whether the run is still its own lets no engine work beyond its last lease.

use super::stores::{Bucket, assert_exits, offshoot, start_store};
use super::{reply, serve_bodies};
use crate::support::processes::Signal;
use crate::support::*;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// A root asks this often in a lease before it gives up.
const QUESTIONS: usize = 3;

/// Once it is set, a root's looks for a fence get no answer.
#[derive(Default)]
struct Deafness {
    is_set: AtomicBool,
    questions: AtomicUsize,
}

impl Deafness {
    fn start_root(self: &Arc<Self>, folder: &Folder, bucket: &Arc<Mutex<Bucket>>, options: &str) -> Child {
        let (deafness, bucket) = (self.clone(), bucket.clone());
        let store = serve_bodies(move |_, request, body, socket| {
            if deafness.is_set.load(SeqCst) && request.starts_with("GET /test/state/record/") {
                deafness.questions.fetch_add(1, SeqCst);
                return std::io::copy(socket, &mut std::io::sink()).map(drop);
            }
            if !request.contains("\nhost: ") {
                return Ok(());
            }
            let (status, body) = bucket.lock().unwrap().answer(request, body);
            reply(socket, &format!("{status}\r\netag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT"), &body)
        });
        let line = format!("run p.flow --state s3://test/state {options}");
        offshoot(folder, &store, &line).stdout(Stdio::null()).spawn().unwrap()
    }

    fn await_questions(&self, count: usize) {
        wait_until("the root has asked", || self.questions.load(SeqCst) >= count);
    }
}

#[test]
fn a_drained_command_is_gone_before_a_successor_starts_it_again() {
    let (folder, bucket, deafness) = (Folder::new(), Arc::default(), Arc::<Deafness>::default());
    let script = r#"
        exec 9> "$LC_TEST_FOLDER/lock"; flock -n 9
        [ "$(tally start)" = 1 ] || exit 0
        trap 'hold grace' TERM; hold work || :"#;
    folder.write("p.flow", format!("treatment main() {{ sh('''{script}''', freeze: false) on engine() }}"));
    let mut first = deafness.start_root(&folder, &bucket, "--lease 8s --grace 1h --events events");
    wait_until("the command runs", || folder.tally("work") == 1);
    folder.signal(engine_pid(&folder), Signal::TERM);
    wait_until("it is in its grace", || folder.tally("grace") == 1);

    deafness.is_set.store(true, SeqCst);
    deafness.await_questions(1);
    let store = start_store(&bucket, |bucket, request, body| Some(bucket.answer(request, body)));
    let mut successor = offshoot(&folder, &store, "resume s3://test/state --events later-events");
    successor.env(offshoot_storage::LOCAL_STATE_VARIABLE, folder.path("copies"));
    std::thread::scope(|scope| {
        scope.spawn(|| assert_exits(&mut successor, 0));
        // A root that ends would take its engine with it.
        deafness.await_questions(QUESTIONS);
        folder.signal(first.id(), Signal::STOP);
    });
    first.kill().and_then(|()| first.wait()).unwrap();
    assert_eq!(folder.tally("start"), 2);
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
