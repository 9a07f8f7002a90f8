//! Keys that may do only some things, and folders that mustn't see an output.

use super::header;
use super::stores::{Answer, Bucket, assert_exits, offshoot, start_store};
use crate::support::*;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::{Arc, Mutex};

fn is_by(request: &str, key: &str) -> bool {
    header(request, "authorization").is_some_and(|it| it.contains(&format!("Credential={key}/")))
}

fn denied() -> Option<Answer> {
    Some(("403 Forbidden".into(), b"<Error><Code>AccessDenied</Code></Error>".into()))
}

/// A store in which a run may stage, unless `is_denied` refuses the request.
fn guarded(bucket: &Arc<Mutex<Bucket>>, is_denied: impl Fn(&str) -> bool + Send + Sync + 'static) -> String {
    start_store(bucket, move |bucket, request, body| match request.lines().next().unwrap().contains("?delete") {
        _ if is_denied(request) => denied(),
        true => Some(bucket.remove(&body)),
        false => Some(bucket.answer(request, body)),
    })
}

#[test]
fn nothing_lies_above_the_folder_of_a_computed_name() {
    let (folder, bucket, above) = (Folder::new(), Arc::default(), Arc::new(Mutex::new(Vec::new())));
    let seen = above.clone();
    let store = guarded(&bucket, move |request| {
        let line = request.lines().next().unwrap();
        seen.lock().unwrap().extend((line.starts_with("PUT") && !line.contains("/private/")).then(|| line.to_owned()));
        false
    });
    let body = r#"items(["private/x"]) | each(name => { sh("head -c 9000000 /dev/zero") on engine() | write("s3://test/{name}") })"#;
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    assert_exits(&mut offshoot(&folder, &store, "run p.flow"), 0);
    assert_eq!(bucket.lock().unwrap().objects["private/x"].len(), 9_000_000);
    assert_eq!(*above.lock().unwrap(), [""; 0]);
}

#[test]
fn a_command_on_an_engine_that_may_only_read_runs_once() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let store = guarded(&bucket, |it| is_by(it, "reader") && !it.starts_with("GET") && !it.starts_with("HEAD"));
    let mut orchestrator =
        offshoot(&folder, &store, "orchestrator --backend local --listen 127.0.0.1:0 --scratch scratch");
    let mut orchestrator = orchestrator.env("AWS_ACCESS_KEY_ID", "reader").stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(orchestrator.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let body = r#"let build = sh("tally build; head -c 40000000 /dev/urandom > app", keep: ["app"]) on engine()
        build.files | write_files("s3://test/out")"#;
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    assert_exits(&mut offshoot(&folder, &store, &format!("run p.flow --orchestrator {url}")), 0);
    orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
    assert_eq!((bucket.lock().unwrap().objects["out/app"].len(), folder.tally("build")), (40_000_000, 1));
}

#[test]
fn keys_that_may_only_write_can_write_many_files() {
    for place in ["", "on engine()"] {
        let (folder, bucket) = (Folder::new(), Arc::default());
        let store = guarded(&bucket, |it| !it.starts_with("PUT") && !it.starts_with("POST") || it.contains("?delete"));
        let body = r#"range(200) | each(n => "x" | bytes() | file("{n}")) | write_files("s3://test/out")"#;
        folder.write("p.flow", format!("treatment main() {{ {{ {body} }} {place} }}"));
        assert_exits(&mut offshoot(&folder, &store, "run p.flow"), 0);
        assert_eq!(bucket.lock().unwrap().objects.len(), 200);
    }
}

#[test]
fn keys_that_may_write_only_the_outputs_can_write_many_files_and_resume() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let store = guarded(&bucket, |it| it.starts_with("PUT") && it.lines().next().unwrap().contains(".offshoot-"));
    let body = r#"let many = sh("tally made; touch $(seq 200)", keep: ["*"]).files | write_files("s3://test/out")
        sh('''test -e "$LC_TEST_FOLDER/mended"''', after: [many])"#;
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    assert_exits(&mut offshoot(&folder, &store, "run p.flow --state state"), 1);
    folder.write("mended", "");
    assert_exits(&mut offshoot(&folder, &store, "resume state"), 0);
    assert_eq!((bucket.lock().unwrap().objects.len(), folder.tally("made")), (200, 1));
}
