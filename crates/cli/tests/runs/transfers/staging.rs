//! Results that their engines upload to their final keys, where nobody sees them before the root has completed them.

use super::stores::{Answer, Bucket, assert_exits, offshoot, start_store};
use crate::support::*;
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};

/// A store, with the heads of all the requests that it has had.
struct Rig {
    folder: Folder,
    bucket: Arc<Mutex<Bucket>>,
    requests: Arc<Mutex<Vec<String>>>,
    url: String,
}

impl Rig {
    fn new(body: &str) -> Self {
        Self::with(body, |bucket, request, body| bucket.answer(request, body))
    }

    fn with(body: &str, answer: impl Fn(&mut Bucket, &str, Vec<u8>) -> Answer + Send + Sync + 'static) -> Self {
        let (folder, bucket, requests) = (Folder::new(), Arc::default(), Arc::new(Mutex::new(Vec::new())));
        folder.write("p.flow", format!("treatment main() {{ {body} }}"));
        let seen = requests.clone();
        let url = start_store(&bucket, move |bucket, request, body| {
            seen.lock().unwrap().push(request.to_owned());
            Some(match query(request, "uploadId") {
                Some(id) if !bucket.uploads.contains_key(id) => refusal("404 None", "NoSuchUpload"),
                _ => answer(bucket, request, body),
            })
        });
        Self { folder, bucket, requests, url }
    }

    #[track_caller]
    fn assert_exits(&self, line: &str, code: i32) {
        assert_exits(&mut offshoot(&self.folder, &self.url, line), code);
    }

    fn start(&self, line: &str) -> Child {
        offshoot(&self.folder, &self.url, line).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn keys(&self) -> Vec<String> {
        self.bucket.lock().unwrap().objects.keys().cloned().collect()
    }

    fn object(&self, key: &str) -> Vec<u8> {
        self.bucket.lock().unwrap().objects[key].clone()
    }

    fn count(&self, is_counted: impl Fn(&str) -> bool) -> usize {
        self.requests.lock().unwrap().iter().filter(|request| is_counted(request)).count()
    }

    /// The sink looks at each upload as it takes it over.
    fn until_adopted(&self, uploads: usize) {
        let is_look = |request: &str| request.starts_with("GET") && query(request, "uploadId").is_some();
        wait_until("the sink has the uploads", || self.count(is_look) >= uploads);
    }

    fn expire_uploads(&self) {
        self.bucket.lock().unwrap().uploads.clear();
    }
}

fn query<'a>(request: &'a str, name: &str) -> Option<&'a str> {
    let pairs = request.split(' ').nth(1)?.split_once('?')?.1;
    pairs.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

fn refusal(status: &str, code: &str) -> Answer {
    (status.into(), format!("<Error><Code>{code}</Code></Error>").into())
}

#[track_caller]
fn assert_ends(run: Child, code: i32) {
    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{output:?}");
}

/// Each attempt gives other bytes, and leaves them in `made-NAME`. It takes long enough to be worth settling.
const MAKE: &str = r#"sleep 0.3; head -c 100000 /dev/urandom | tee "$LC_TEST_FOLDER/made-$NAME""#;
const APPROVAL: &str =
    r#"let approval = sh('''cd "$LC_TEST_FOLDER"; until test -s verdict; do sleep 0.05; done; grep -q yes verdict''')"#;

/// Programs that save results once they are approved, each with the names of its objects.
fn gated_programs() -> impl Iterator<Item = (String, &'static [&'static str])> {
    let programs: [(_, &[_]); 4] = [
        (r#"sh('''MAKE''', env: { NAME: "a" }) on engine() | write("s3://test/out/a", after: [approval])"#, &["a"]),
        (
            r#"let build = sh('''for NAME in a b; do MAKE > $NAME; done''', keep: ["*"]) on engine()
            build.files | write_files("s3://test/out", after: [approval])"#,
            &["a", "b"],
        ),
        (
            r#"items(["a", "b", "c"]) | each(name => sh('''MAKE''', env: { NAME: name }) on pool(size: 2) | file(name), width: 2)
                | write_files("s3://test/out", after: [approval])"#,
            &["a", "b", "c"],
        ),
        (
            r#"sh('''MAKE''', env: { NAME: "a" }, once: true, beside: [approval]) on engine()
                | write("s3://test/out/a", after: [approval])"#,
            &["a"],
        ),
    ];
    programs.into_iter().map(|(body, names)| (format!("{APPROVAL}\n{}", body.replace("MAKE", MAKE)), names))
}

#[track_caller]
fn assert_has_last_attempts(rig: &Rig, names: &[&str]) {
    assert_eq!(rig.keys(), Vec::from_iter(names.iter().map(|name| format!("out/{name}"))));
    for name in names {
        assert_same(&rig.object(&format!("out/{name}")), &rig.folder.read(&format!("made-{name}")));
    }
    assert_eq!(rig.bucket.lock().unwrap().uploads.len(), 0);
}

#[test]
fn an_output_that_is_not_approved_is_in_no_object_and_is_made_again_once_it_has_expired() {
    for (body, names) in gated_programs() {
        let rig = Rig::new(&body);
        let run = rig.start("run p.flow --state state");
        rig.until_adopted(names.len());
        rig.folder.write("verdict", "no");
        assert_ends(run, 1);
        assert_eq!(rig.keys(), [""; 0], "{body}");
        rig.expire_uploads();
        rig.folder.write("verdict", "yes");
        rig.assert_exits("resume state", 0);
        assert_has_last_attempts(&rig, names);
        assert_eq!(rig.count(|it| it.starts_with("PUT") && query(it, "uploadId").is_none()), 0);
    }
}

#[test]
fn uploads_that_expire_while_they_wait_are_made_again_by_the_same_run() {
    for (body, names) in gated_programs() {
        let rig = Rig::new(&body);
        let run = rig.start("run p.flow");
        rig.until_adopted(names.len());
        rig.expire_uploads();
        rig.folder.write("verdict", "yes");
        assert_ends(run, 0);
        assert_has_last_attempts(&rig, names);
    }
}

#[test]
fn an_upload_that_is_aborted_while_its_engine_sends_it_is_made_again() {
    let body = r#"sh('''head -c 20000000 /dev/urandom | tee "$LC_TEST_FOLDER/made-$$"; echo $$''') on engine() | write("s3://test/a")"#;
    let has_aborted = Mutex::new(false);
    let rig = Rig::with(body, move |bucket, request, body| {
        if query(request, "partNumber") == Some("2") && !std::mem::replace(&mut *has_aborted.lock().unwrap(), true) {
            bucket.uploads.clear();
            return refusal("404 None", "NoSuchUpload");
        }
        bucket.answer(request, body)
    });
    rig.assert_exits("run p.flow", 0);
    let object = rig.object("a");
    let (made, attempt) = object.split_at(20_000_000);
    assert_same(made, &rig.folder.read(&format!("made-{}", str::from_utf8(attempt).unwrap().trim())));
}

#[test]
fn renamed_files_are_sent_once_and_get_the_keys_and_metadata_that_their_sink_would_give_them() {
    let body = r#"let build = sh('''
            mkdir -p dist/closed other; chmod 700 dist/closed; chmod 750 dist
            seq 9000 | tee dist/closed/a dist/b > other/c; echo > dist/small; chmod 711 dist/b
            truncate -s 3M dist/sparse; seq 9000 >> dist/sparse; touch -d @1000 dist/* dist/closed/a
        ''', keep: ["dist", "other"]) on engine()
        let tools = range(2) | each(n => sh("seq 8000") on pool(size: 2) | file("./bin//{n + 1}", executable: n == 1))
        concat(build.files | inside("dist/") | under("x/./y"), tools | under("")) DETOUR | under("v1") | write_files("s3://test/out/")"#;
    let [direct, by_sink] = ["", "| filter(f => true)"].map(|detour| Rig::new(&body.replace("DETOUR", detour)));
    let described = [&direct, &by_sink].map(|rig| {
        rig.assert_exits("run p.flow", 0);
        assert_eq!(rig.count(|it| it.starts_with("PUT")), 6);
        let is_told = |line: &&str| line.starts_with("POST") || line.contains("-meta-") && !line.contains("-upload");
        let requests = rig.requests.lock().unwrap();
        let begun = requests.iter().filter(|it| it.starts_with("POST /test/out/v1") && it.contains("?uploads"));
        std::collections::BTreeSet::from_iter(
            begun.map(|it| std::collections::BTreeSet::from_iter(it.lines().filter(is_told).map(String::from))),
        )
    });
    assert_eq!((described[0].len(), &described[0]), (6, &described[1]));
    assert!(direct.bucket.lock().unwrap().objects == by_sink.bucket.lock().unwrap().objects);
    let has_tried_writing = |rig: &Rig| rig.count(|it| it.starts_with("POST /test/out/.offshoot-")) > 0;
    assert!(has_tried_writing(&direct) && !has_tried_writing(&by_sink));
}

#[test]
fn the_names_of_many_waiting_files_are_in_no_object() {
    let rig = Rig::new(&format!(
        r#"{APPROVAL}
        sh("touch $(seq 200)", keep: ["*"]).files | write_files("s3://test/out", after: [approval])"#
    ));
    let run = rig.start("run p.flow");
    wait_until("all are staged", || rig.count(|it| it.starts_with("PUT")) >= 200);
    rig.folder.write("verdict", "yes");
    assert_ends(run, 0);
    assert_eq!((rig.keys().len(), rig.count(|it| it.starts_with("PUT"))), (200, 200));
}

#[test]
fn results_that_are_joined_in_one_object_make_parts_of_one_size() {
    let body = r#"range(3) | each(n => exec(["head", "-c", "{6000000 + n * 500000}", "/dev/zero"]) on pool(size: 3), width: 3)
        | write("s3://test/film")"#;
    let rig = Rig::with(body, |bucket, request, body| {
        if let Some(id) = query(request, "uploadId").filter(|_| request.starts_with("POST")) {
            let sizes = Vec::from_iter(bucket.uploads[id].1.values().map(Vec::len));
            let (last, others) = sizes.split_last().unwrap();
            if others.iter().any(|size| *size != sizes[0] || size < last) {
                return refusal("400 Bad", "InvalidPart");
            }
        }
        if request.contains("?delete") { bucket.remove(&body) } else { bucket.answer(request, body) }
    });
    rig.assert_exits("run p.flow", 0);
    assert_eq!(rig.object("film").len(), 19_500_000);
}

/// It says what it is, and lists uploads only by their whole keys.
fn like_minio(bucket: &mut Bucket, request: &str, body: Vec<u8>) -> Answer {
    let prefix = query(request, "prefix").filter(|_| query(request, "uploads").is_some());
    let (status, body) = match prefix.map(|prefix| prefix.replace("%2F", "/")) {
        Some(prefix) if bucket.uploads.values().all(|(key, _)| *key != prefix) => {
            ("200 OK".into(), b"<ListMultipartUploadsResult></ListMultipartUploadsResult>".into())
        }
        _ => bucket.answer(request, body),
    };
    (format!("{status}\r\nserver: MinIO"), body)
}

/// It also says that it keeps no versions, removes objects, and refuses small parts.
fn joining_store(bucket: &mut Bucket, request: &str, body: Vec<u8>) -> Answer {
    let completed = query(request, "uploadId").filter(|_| request.starts_with("POST"));
    match completed {
        Some(id) if bucket.uploads[id].1.values().rev().skip(1).any(|part| part.len() < 5 << 20) => {
            refusal("400 Bad", "EntityTooSmall")
        }
        _ if query(request, "versioning").is_some() => ("200 OK\r\nserver: AmazonS3".into(), Vec::new()),
        _ if request.starts_with("DELETE") && query(request, "uploadId").is_none() => ("204 Done".into(), Vec::new()),
        _ if request.contains("?delete") => bucket.remove(&body),
        _ => bucket.answer(request, body),
    }
}

/// A busy machine may make any piece slow enough to be sent along, but hardly one in every run of these.
#[test]
fn pieces_are_unreadable_until_approved_and_are_made_again_once_they_have_expired() {
    let sizes = "items([3MiB, 2MiB, 6MiB, 7, 11MiB, 0, 5MiB, 1MiB, 6MiB, 9])";
    let joined = format!("{sizes} | each(size => random_bytes(size, size) on pool(size: 2), width: 2)");
    let body = format!(
        "{APPROVAL}\n{joined} | write(\"s3://test/out/film\", after: [approval])\n{joined} | write(\"expected\")"
    );
    let has_copied = |_| {
        let rig = Rig::with(&body, joining_store);
        let run = rig.start("run p.flow");
        wait_until("the local copy is there", || rig.folder.has("expected"));
        assert_eq!(rig.keys(), [""; 0]);
        rig.expire_uploads();
        rig.folder.write("verdict", "yes");
        let ended = run.wait_with_output().unwrap();
        assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
        assert_eq!(rig.keys(), ["out/film"]);
        assert_same(&rig.object("out/film"), &rig.folder.read("expected"));
        rig.count(|request| request.contains("x-amz-copy-source-range")) > 0
    };
    assert!((0..3).any(has_copied));
}

#[test]
fn a_slow_piece_is_settled_so_that_resume_does_not_make_it_again() {
    let body = r#"range(2) | each(n => sh('''
        cd "$LC_TEST_FOLDER"; echo >> "started-$N"
        is_copied() { test "$(cat state/data/*/* 2>&1 | wc -c)" -gt 6000000; }
        case $N in 0) sleep 4;; 1) until is_copied; do sleep 0.2; done; test -e mended;; esac
        head -c 6000000 /dev/zero | tr '\0' "$N"
    ''', env: { N: n }) on pool(size: 2), width: 2, keep_going: true) | write("s3://test/film")"#;
    let rig = Rig::with(body, joining_store);
    rig.assert_exits("run p.flow --state state", 1);
    rig.expire_uploads();
    rig.folder.write("mended", "");
    rig.assert_exits("resume state", 0);
    assert_same(&rig.object("film"), &[b'0', b'1'].map(|byte| vec![byte; 6_000_000]).concat());
    assert_eq!((rig.keys(), rig.folder.text("started-0")), (vec!["film".into()], "\n".into()));
}

#[test]
fn a_lost_upload_is_removed_from_a_store_that_lists_none_by_folder() {
    let body = format!("{APPROVAL}\nrandom_bytes(20MB) | write(\"s3://test/out/film\", after: [approval])");
    let rig = Rig::with(&body, like_minio);
    let mut run = rig.start("run p.flow --state state --lease 2s");
    wait_until("it has sent a part", || rig.count(|it| it.starts_with("PUT")) > 0);
    run.kill().and_then(|()| run.wait()).unwrap();
    rig.folder.write("verdict", "yes");
    rig.assert_exits("resume state", 0);
    assert_eq!((rig.object("out/film").len(), rig.keys().len()), (20_000_000, 1));
    assert_eq!(rig.bucket.lock().unwrap().uploads.len(), 0);
}

#[test]
fn a_key_that_minio_would_not_list_or_that_would_hide_others_is_refused() {
    for (old, new, code) in [("app", "app/main.js", 1), ("app/main.js", "app", 1), ("apple/main.js", "app", 0)] {
        let rig = Rig::with(&format!(r#"bytes("x") | file("{new}") | write_files("s3://test/out")"#), like_minio);
        rig.bucket.lock().unwrap().objects.insert(format!("out/{old}"), Vec::new());
        rig.assert_exits("run p.flow", code);
        assert_eq!(rig.keys().contains(&format!("out/{new}")), code == 0);
    }
}

/// Each of these uploads expires as soon as it has its part, the first time that it is made.
fn losing_once(body: &str, names: &[u32]) -> Rig {
    let doomed = Mutex::new(Vec::from_iter(names.iter().map(|name| format!("PUT /test/out/{name}?"))));
    Rig::with(body, move |bucket, request, body| {
        let answer = bucket.answer(request, body);
        if doomed.lock().unwrap().extract_if(.., |start| request.starts_with(&*start)).count() > 0 {
            bucket.uploads.remove(query(request, "uploadId").unwrap());
        }
        answer
    })
}

#[track_caller]
fn assert_has_counts(rig: &Rig, objects: u32) {
    assert_eq!((rig.keys().len(), rig.bucket.lock().unwrap().uploads.len()), (objects as usize, 0));
    for first in 0..objects {
        let counted = String::from_iter((first..=9000).map(|number| format!("{number}\n")));
        assert_same(&rig.object(&format!("out/{first}")), counted.as_bytes());
    }
}

#[test]
fn no_engine_on_the_way_gives_the_sink_an_expired_upload_again() {
    let made = r#"range(4) | each(n => exec(["seq", "{n}", "9000"]) on pool(size: 2) | file("{n}"), width: 4)"#;
    for way in [
        "MADE | SINK on engine()",
        "{ MADE } on engine() | SINK",
        "{ { MADE } on engine() } on engine() | SINK on engine()",
    ] {
        for line in ["run p.flow", "run p.flow --relay"] {
            let body = way.replace("MADE", made).replace("SINK", r#"write_files("s3://test/out")"#);
            let rig = losing_once(&body, &[0, 2]);
            rig.assert_exits(line, 0);
            assert_has_counts(&rig, 4);
        }
    }
}

#[test]
fn a_sink_that_gets_further_bears_any_number_of_losses() {
    // Each item waits for the object before its own.
    let body = r#"range(6) | each(n => {
            sh('''until test -e "$LC_TEST_FOLDER/go-$N"; do sleep 0.05; done; seq $N 9000''', env: { N: n }) on pool(size: 1)
                | file("{n}")
        }) | write_files("s3://test/out")"#;
    let rig = losing_once(body, &[0, 1, 2, 3, 4, 5]);
    let mut run = rig.start("run p.flow");
    for next in 0..6 {
        wait_until("the last is saved", || rig.keys().len() == next || run.try_wait().unwrap().is_some());
        rig.folder.write(&format!("go-{next}"), "");
    }
    assert_ends(run, 0);
    assert_has_counts(&rig, 6);
}

#[test]
fn an_object_whose_metadata_the_store_has_dropped_fails_the_run_and_is_written_again() {
    let body = r#"exec(["seq", "0", "9000"]) | file("0", executable: true) | write_files("s3://test/out")"#;
    // An object gets its stamp only as it is completed, and not from the first upload.
    let withheld = Mutex::default();
    let rig = Rig::with(body, move |bucket, request, body| {
        if request.contains("x-amz-copy-source") {
            return ("200 OK".into(), b"<CopyObjectResult><ETag>1</ETag></CopyObjectResult>".into());
        } else if request.starts_with("PUT") {
            *withheld.lock().unwrap() = std::mem::take(&mut bucket.stamps);
        } else if request.starts_with("POST") && query(request, "uploadId").is_some_and(|id| id != "1") {
            bucket.stamps = std::mem::take(&mut *withheld.lock().unwrap());
        }
        bucket.answer(request, body)
    });
    rig.assert_exits("run p.flow --state state", 1);
    assert_has_counts(&rig, 1);
    rig.assert_exits("resume state", 0);
    assert_eq!(rig.count(|it| it.starts_with("POST /test/out/0?") && query(it, "uploadId").is_some()), 2);
    assert!(rig.bucket.lock().unwrap().stamps.contains_key("out/0"));
}

#[test]
fn an_upload_that_seaweed_has_revived_is_made_again() {
    for place in ["", "on engine()"] {
        let body = format!(r#"exec(["seq", "0", "9000"]) {place} | file("0") | write_files("s3://test/out")"#);
        // The first upload has its part, but isn't listed.
        let rig = Rig::with(&body, |bucket, request, body| {
            let (status, body) = if request.starts_with("GET") && request.contains("uploads=") {
                let listed = bucket.uploads.iter().filter(|(id, _)| *id != "1");
                let listed =
                    listed.map(|(id, (key, _))| format!("<Upload><Key>{key}</Key><UploadId>{id}</UploadId></Upload>"));
                let listed = String::from_iter(listed);
                ("200 OK".into(), format!("<ListMultipartUploadsResult>{listed}</ListMultipartUploadsResult>").into())
            } else {
                bucket.answer(request, body)
            };
            (format!("{status}\r\nserver: SeaweedFS"), body)
        });
        rig.assert_exits("run p.flow --state state", 0);
        assert_has_counts(&rig, 1);
        assert_eq!(rig.count(|it| it.starts_with("POST") && query(it, "uploadId").is_some_and(|id| id == "1")), 0);
    }
}

/// The second item ends only once the first's object is there, so the sink hasn't ended when that is acknowledged.
#[test]
fn an_upload_that_expires_before_its_acknowledgement_is_made_again_while_the_sink_goes_on() {
    let rig = Rig::new(
        r#"items(["a", "b"]) | each(name => {
            sh('''seq 9000 > $NAME; echo $NAME > "$OFFSHOOT_EMIT"
                until [ -e "$LC_TEST_FOLDER/$NAME.go" ]; do sleep 0.03; done
            ''', env: { NAME: name }, emit: ["*"], emit_when: "named").files
        } on engine()) | write_files("s3://test/out")"#,
    );
    let run = rig.start("run p.flow");
    rig.until_adopted(1);
    rig.expire_uploads();
    rig.folder.write("a.go", "");
    wait_until("the first object has appeared", || !rig.keys().is_empty());
    rig.folder.write("b.go", "");
    assert_ends(run, 0);
    let wanted = String::from_iter((1..=9000).map(|number| format!("{number}\n")));
    assert!(Vec::from_iter(rig.keys().iter().map(|key| rig.object(key))) == [wanted.as_bytes(); 2]);
}
