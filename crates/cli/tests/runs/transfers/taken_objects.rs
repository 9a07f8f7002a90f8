//! A root dies at the completion of an object, and its successor finds neither that nor its upload.

use super::stores::{Answer, Bucket, offshoot, start_store};
use crate::support::*;
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// Each attempt gives other bytes, to an object and to a local file.
const PROGRAM: &str = r#"treatment main() {
    let made = sh("tally made")
    made | write("s3://test/out")
    made | write("local")
}"#;

fn completes(request: &str) -> bool {
    request.starts_with("POST") && request.lines().next().unwrap().contains("uploadId")
}

fn answer(bucket: &mut Bucket, request: &str, body: Vec<u8>) -> Option<Answer> {
    let id = request.lines().next().unwrap().split_once("uploadId=").and_then(|it| it.1.split([' ', '&']).next());
    if id.is_some_and(|id| !bucket.uploads.contains_key(id)) {
        return Some(("404 None".into(), b"<Error><Code>NoSuchUpload</Code></Error>".into()));
    }
    Some(bucket.answer(request, body))
}

struct Interrupted {
    folder: Folder,
    bucket: Arc<Mutex<Bucket>>,
}

impl Interrupted {
    /// The store has the upload, and has answered no request to complete it.
    fn new() -> Self {
        let (folder, bucket, is_asked) = (Folder::new(), Arc::default(), Arc::new(AtomicBool::new(false)));
        folder.write("p.flow", PROGRAM);
        let asked = is_asked.clone();
        let store = start_store(&bucket, move |bucket, request, body| {
            asked.fetch_or(completes(request), SeqCst);
            if completes(request) { None } else { answer(bucket, request, body) }
        });
        let mut root = offshoot(&folder, &store, "run p.flow --lease 1h --state state").spawn().unwrap();
        wait_until("it has asked for the completion", || is_asked.load(SeqCst));
        root.kill().and_then(|()| root.wait()).unwrap();
        Self { folder, bucket }
    }

    fn resume(&self, options: &str) -> Output {
        let store = start_store(&self.bucket, answer);
        offshoot(&self.folder, &store, &format!("resume state{options}")).output().unwrap()
    }

    /// Takes the upload out of the store, and gives its content.
    fn lose_upload(&self) -> Vec<u8> {
        let (_, (_, parts)) = self.bucket.lock().unwrap().uploads.pop_first().unwrap();
        Vec::from_iter(parts.into_values()).concat()
    }

    #[track_caller]
    fn assert_asks(&self) {
        let output = self.resume("");
        let asks = String::from_utf8_lossy(&output.stderr).contains("--again 's3://test/out'");
        assert!(output.status.code() == Some(1) && asks, "{output:?}");
        let bucket = self.bucket.lock().unwrap();
        assert_eq!((bucket.objects.len(), bucket.uploads_begun, self.folder.tally("made")), (0, 1, 1));
    }

    #[track_caller]
    fn assert_succeeds(&self, options: &str) {
        let output = self.resume(options);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(self.bucket.lock().unwrap().objects["out"], self.folder.read("local"));
    }
}

#[test]
fn an_object_that_may_have_been_taken_is_not_made_again_unasked_and_may_yet_turn_up() {
    let run = Interrupted::new();
    let content = run.lose_upload();
    run.assert_asks();
    run.bucket.lock().unwrap().objects.insert("out".into(), content);
    run.assert_succeeds("");
    assert_eq!(run.folder.tally("made"), 1);
}

#[test]
fn an_upload_that_the_user_calls_dropped_is_made_again_with_other_bytes() {
    let run = Interrupted::new();
    run.lose_upload();
    run.assert_succeeds(" --again s3://test/out");
}

/// SeaweedFS says the same of an upload that it has completed.
#[test]
fn an_upload_that_is_listed_without_its_parts_is_made_again_unasked_only_on_minio() {
    for server in ["MinIO", "SeaweedFS"] {
        let run = Interrupted::new();
        let store = start_store(&run.bucket, move |bucket, request, body| {
            let (status, body) = match request.starts_with("GET") && request.contains("uploadId=1 ") {
                true => ("200 OK".into(), b"<ListPartsResult></ListPartsResult>".into()),
                false => answer(bucket, request, body)?,
            };
            Some((format!("{status}\r\nserver: {server}"), body))
        });
        let output = offshoot(&run.folder, &store, "resume state").output().unwrap();
        let asks = String::from_utf8_lossy(&output.stderr).contains("--again 's3://test/out'");
        assert!(if server == "MinIO" { output.status.success() } else { asks }, "{output:?}");
        let made = run.bucket.lock().unwrap().objects.get("out").cloned();
        assert_eq!(made, (!asks).then(|| run.folder.read("local")));
    }
}
