//! A root that dies while the store completes its uploads.

use super::stores::{Answer, Bucket, assert_exits, offshoot, start_store};
use crate::support::*;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

type Shared = Arc<Mutex<Bucket>>;

fn completes(request: &str) -> bool {
    request.starts_with("POST") && request.lines().next().unwrap().contains("uploadId")
}

/// It says of an upload that it no longer has that there is none.
fn answer(bucket: &mut Bucket, request: &str, body: Vec<u8>) -> Option<Answer> {
    let id = request.lines().next().unwrap().split_once("uploadId=").and_then(|it| it.1.split([' ', '&']).next());
    if id.is_some_and(|id| !bucket.uploads.contains_key(id)) {
        return Some(("404 None".into(), b"<Error><Code>NoSuchUpload</Code></Error>".into()));
    }
    Some(bucket.answer(request, body))
}

fn parts(bucket: &Shared) -> Vec<String> {
    bucket.lock().unwrap().objects.keys().filter(|key| key.starts_with("out/part-")).cloned().collect()
}

/// A run whose root has died with `part-1` and `part-2` completed, and `part-3` not.
fn interrupted(state: &str) -> (Folder, Shared) {
    let (folder, bucket) = (Folder::new(), Shared::default());
    let script = "n=$(tally made); for part in 1 2 3; do echo $n > part-$part; done";
    let body = format!(r#"sh("{script}", keep: ["part-*"]).files | write_files("s3://test/out")"#);
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    let refusals = Arc::new(AtomicUsize::new(0));
    let counted = refusals.clone();
    let store = start_store(&bucket, move |bucket, request, body| {
        if completes(request) && request.contains("part-3") {
            counted.fetch_add(1, SeqCst);
            return Some(("503 Busy".into(), Vec::new()));
        }
        answer(bucket, request, body)
    });
    let mut root = offshoot(&folder, &store, &format!("run p.flow --lease 1h --state {state}")).spawn().unwrap();
    wait_until("two are completed", || parts(&bucket).len() == 2);
    // Each is a round trip later than the last, and the other two need only a few more.
    let before = refusals.load(SeqCst);
    wait_until("the third has been refused for long", || refusals.load(SeqCst) >= before + 8);
    root.kill().and_then(|()| root.wait()).unwrap();
    (folder, bucket)
}

#[test]
fn objects_that_were_taken_away_are_not_made_again() {
    for state in ["state", "s3://test/state"] {
        let (folder, bucket) = interrupted(state);
        bucket.lock().unwrap().objects.retain(|key, _| !key.starts_with("out/part-"));
        assert_exits(&mut offshoot(&folder, &start_store(&bucket, answer), &format!("resume {state}")), 0);
        assert_eq!((parts(&bucket), folder.tally("made")), (vec!["out/part-3".into()], 1));
    }
}

#[test]
fn a_completion_that_outlives_its_root_is_waited_for() {
    let (folder, bucket) = interrupted("state");
    let (at_work, looks) = (Mutex::new(std::mem::take(&mut bucket.lock().unwrap().uploads)), AtomicUsize::new(0));
    let store = start_store(&bucket, move |bucket, request, body| {
        if request.starts_with("HEAD /test/out/part-3") && looks.fetch_add(1, SeqCst) == 2 {
            let (id, upload) = at_work.lock().unwrap().pop_first().unwrap();
            bucket.uploads.insert(id.clone(), upload);
            bucket.answer(&format!("POST /test/out/part-3?uploadId={id} HTTP/1.1"), Vec::new());
        }
        answer(bucket, request, body)
    });
    assert_exits(&mut offshoot(&folder, &store, "resume state"), 0);
    assert_eq!((parts(&bucket).len(), folder.tally("made")), (3, 1));
}

#[test]
fn a_root_that_cannot_ask_whether_it_was_replaced_does_not_blame_its_missing_files() {
    let (folder, bucket) = (Folder::new(), Shared::default());
    let cut = folder.path("end.released");
    let store = start_store(&bucket, move |bucket, request, body| match cut.exists() {
        true => Some(("403 Cut Off".into(), Vec::new())),
        false => answer(bucket, request, body),
    });
    folder.write("p.flow", r#"treatment main() { bytes("x") | write("out", after: [sh("hold end")]) }"#);
    let mut command = offshoot(&folder, &store, "run p.flow --lease 1h --state s3://test/state");
    let root = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let is_staged = |name: &String| name.contains("/.out.") && folder.read(&format!(".offshoot/{name}")) == b"x";
    wait_until("it is staged", || folder.files(".offshoot").iter().any(is_staged));
    // As its successor would.
    let staged = folder.files(".offshoot").into_iter().find(is_staged).unwrap();
    std::fs::remove_file(folder.path(".offshoot").join(staged)).unwrap();
    folder.release("end");
    let said = String::from_utf8(root.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("s3://test/state/record") && !said.contains("staged"), "{said}");
}
