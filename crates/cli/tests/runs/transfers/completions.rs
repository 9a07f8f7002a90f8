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

const COUNTS: &str = "n=$(tally made); for part in 1 2 3; do echo $n > part-$part; done";

/// A run whose root has died with `part-1` and `part-2` completed, and `part-3` not.
fn interrupted(script: &str, state: &str) -> (Folder, Shared) {
    let (folder, bucket) = (Folder::new(), Shared::default());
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
        let (folder, bucket) = interrupted(COUNTS, state);
        bucket.lock().unwrap().objects.retain(|key, _| !key.starts_with("out/part-"));
        assert_exits(&mut offshoot(&folder, &start_store(&bucket, answer), &format!("resume {state}")), 0);
        assert_eq!((parts(&bucket), folder.tally("made")), (vec!["out/part-3".into()], 1));
    }
}

/// Resumes an [`interrupted`] run whose last upload has gone, and lets its command run again.
fn replayed(script: &str) -> (std::process::Output, Shared) {
    let attempt = |_| {
        let (folder, bucket) = interrupted(script, "state");
        bucket.lock().unwrap().uploads.clear();
        let line = "resume state --again s3://test/out/part-3";
        let output = offshoot(&folder, &start_store(&bucket, answer), line).output().unwrap();
        // On a slow machine the command may have been settled. Its replay is then the same, and shows nothing.
        let has_run_again = folder.tally("made") > 1;
        assert!(has_run_again || output.status.success(), "{output:?}");
        has_run_again.then_some((output, bucket))
    };
    (0..5).find_map(attempt).expect("the command was settled each time")
}

#[track_caller]
fn assert_replay_diverges(script: &str, words: &str) {
    let (output, _) = replayed(script);
    assert!(output.status.code() == Some(4) && String::from_utf8_lossy(&output.stderr).contains(words), "{output:?}");
}

#[test]
fn objects_of_a_revoked_commit_that_the_replay_does_not_give_end_the_run() {
    assert_replay_diverges("n=$(tally made); echo | tee part-1-$n part-2-$n part-3", "of two attempts");
}

#[test]
fn an_object_whose_upload_has_gone_is_made_again_with_the_same_bytes() {
    let (output, bucket) = replayed("tally made | tr -d 0-9 | tee part-1 part-2 part-3");
    assert!(output.status.success() && parts(&bucket).len() == 3, "{output:?}");
}

#[test]
fn a_resume_leaves_a_later_runs_objects_alone_though_the_stores_clock_is_behind() {
    let (folder, bucket) = interrupted(COUNTS, "state");
    // It dates every object long ago.
    let store = start_store(&bucket, |bucket, request, body| match request.contains("x-amz-copy-source") {
        true => Some(("403 No Copies".into(), Vec::new())),
        false => answer(bucket, request, body),
    });
    assert_exits(&mut offshoot(&folder, &store, "run p.flow"), 0);
    assert_exits(&mut offshoot(&folder, &store, "resume state"), 1);
    assert_eq!(parts(&bucket).iter().map(|key| bucket.lock().unwrap().objects[key][0]).collect::<Vec<_>>(), b"222");
}

#[test]
fn a_completion_that_outlives_its_root_is_waited_for() {
    let (folder, bucket) = interrupted(COUNTS, "state");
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
