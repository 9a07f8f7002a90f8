//! Runs whose store is busy, forgetful or out of their engines' reach.

use super::{header, reply, serve_bodies};
use crate::seaweed::{get, with_bucket};
use crate::support::*;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// One bucket in memory. An upload's id is its number.
#[derive(Default)]
pub struct Bucket {
    pub objects: BTreeMap<String, Vec<u8>>,
    pub uploads: BTreeMap<String, (String, BTreeMap<usize, Vec<u8>>)>,
    pub uploads_begun: usize,
    /// By key, the header that names the last upload that was begun.
    pub stamps: BTreeMap<String, String>,
}

pub type Answer = (String, Vec<u8>);

impl Bucket {
    pub fn answer(&mut self, request: &str, body: Vec<u8>) -> Answer {
        let target = request.split(' ').nth(1).unwrap().replace("%2F", "/");
        let (path, query) = target.split_once('?').unwrap_or((&target, ""));
        let key = path.trim_start_matches("/test").trim_start_matches('/').to_owned();
        let value = |name| query.split('&').find_map(|pair| Some(pair.strip_prefix(name)?.trim_start_matches('=')));
        let status = |status: &str| (status.to_owned(), Vec::new());
        let document = |name, inside: &str| ("200 OK".into(), format!("<{name}>{inside}</{name}>").into());
        match (request.split(' ').next().unwrap(), value("uploadId")) {
            ("POST", None) if value("uploads").is_some() => {
                self.uploads_begun += 1;
                let stamp = request.lines().find(|line| line.starts_with("x-amz-meta-offshoot-upload"));
                self.stamps.extend(stamp.map(|stamp| (key.clone(), format!("\r\n{stamp}"))));
                self.uploads.insert(self.uploads_begun.to_string(), (key, BTreeMap::new()));
                document("InitiateMultipartUploadResult", &format!("<UploadId>{}</UploadId>", self.uploads_begun))
            }
            ("GET", None) if value("uploads").is_some() => {
                let item = |(id, (key, _)): (_, &(_, _))| {
                    format!("<Upload><Key>{key}</Key><UploadId>{id}</UploadId></Upload>")
                };
                document("ListMultipartUploadsResult", &String::from_iter(self.uploads.iter().map(item)))
            }
            ("PUT", Some(id)) => {
                let copied = header(request, "x-amz-copy-source").map(|source| {
                    self.objects[&source["test/".len()..]][range_in(request, "x-amz-copy-source-range").unwrap()]
                        .to_vec()
                });
                let number = value("partNumber").unwrap().parse().unwrap();
                self.uploads.get_mut(id).unwrap().1.insert(number, copied.unwrap_or(body));
                document("CopyPartResult", "<ETag>1</ETag>")
            }
            ("POST", Some(id)) => {
                let whole = |(key, parts): (_, BTreeMap<_, _>)| (key, Vec::from_iter(parts.into_values()).concat());
                self.objects.extend(self.uploads.remove(id).map(whole));
                document("CompleteMultipartUploadResult", "<ETag>1</ETag>")
            }
            ("DELETE", Some(id)) => self
                .uploads
                .remove(id)
                .map_or(("404 None".into(), b"<Error><Code>NoSuchUpload</Code></Error>".into()), |_| {
                    status("204 Done")
                }),
            ("GET", Some(_)) => status("501 Not Implemented"),
            ("GET", None) if value("list-type").is_some() => {
                let rest = "<LastModified>2026-01-01T00:00:00Z</LastModified><ETag>1</ETag>";
                let prefix = value("prefix").unwrap_or("");
                let item = |(key, data): (&String, &Vec<u8>)| match key.strip_prefix(prefix)?.split_once('/') {
                    Some((name, _)) if value("delimiter").is_some() => {
                        Some(format!("<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"))
                    }
                    _ => Some(format!("<Contents><Key>{key}</Key><Size>{}</Size>{rest}</Contents>", data.len())),
                };
                let mut listed = Vec::from_iter(self.objects.iter().filter_map(item));
                listed.dedup();
                listed.sort_by_key(|item| item.starts_with("<CommonPrefixes>"));
                document("ListBucketResult", &listed.concat())
            }
            ("PUT", _) if request.contains("if-none-match") && self.objects.contains_key(&key) => status("412 Exists"),
            ("PUT", _) => {
                self.objects.insert(key, body);
                status("200 OK")
            }
            ("POST" | "DELETE", _) => status("403 Nothing Is Removed"),
            _ => match (self.objects.get(&key), range_in(request, "range")) {
                (None, _) => ("404 None".into(), b"<Error><Code>NoSuchKey</Code></Error>".into()),
                (Some(data), None) => (format!("200 OK{}", self.stamps.get(&key).map_or("", |it| it)), data.clone()),
                (Some(data), Some(range)) => {
                    let (first, last) = (*range.start(), (data.len() - 1).min(*range.end()));
                    let status = format!("206 Part\r\ncontent-range: bytes {first}-{last}/{}", data.len());
                    (status, data[first..=last].into())
                }
            },
        }
    }

    /// Answers a request to remove the objects that its body lists.
    pub fn remove(&mut self, body: &[u8]) -> Answer {
        let keys = str::from_utf8(body).unwrap().split("<Key>").filter_map(|it| Some(it.split_once("</Key>")?.0));
        let keys = keys.inspect(|key| _ = self.objects.remove(*key));
        let removed = String::from_iter(keys.map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")));
        ("200 OK".into(), format!("<DeleteResult>{removed}</DeleteResult>").into())
    }

    pub fn records(&self) -> Vec<String> {
        self.objects.keys().filter(|key| key.contains("/record/")).cloned().collect()
    }
}

fn range_in(request: &str, name: &str) -> Option<std::ops::RangeInclusive<usize>> {
    let (first, last) = header(request, name)?.strip_prefix("bytes=")?.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// `answer` gets a request's head and body. It gives `None` to close the connection instead.
pub fn start_store(
    bucket: &Arc<Mutex<Bucket>>,
    answer: impl Fn(&mut Bucket, &str, Vec<u8>) -> Option<Answer> + Send + Sync + 'static,
) -> String {
    let bucket = bucket.clone();
    serve_bodies(move |_, request, body, socket| {
        // A client that was killed may have sent only a part of its request.
        if !request.contains("\nhost: ") {
            return Ok(());
        }
        let Some((status, body)) = answer(&mut bucket.lock().unwrap(), request, body) else { return Ok(()) };
        reply(socket, &format!("{status}\r\netag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT"), &body)
    })
}

pub fn offshoot(folder: &Folder, store: &str, line: &str) -> Command {
    let mut command = folder.command(&crate::places::binary());
    command.args(line.split(' ')).env("AWS_ENDPOINT_URL", store);
    command.envs([("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
    command
}

#[track_caller]
pub fn assert_exits(command: &mut Command, code: i32) {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{output:?}");
}

/// A run that has failed, and succeeds once `mended` exists.
fn failed_run() -> (Folder, Arc<Mutex<Bucket>>) {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let mended = folder.path("mended");
    folder
        .write("p.flow", format!(r#"treatment main() {{ exec(["test", "-e", "{}"]) | stdout() }}"#, mended.display()));
    let store = start_store(&bucket, |bucket, request, body| Some(bucket.answer(request, body)));
    assert_exits(&mut offshoot(&folder, &store, "run p.flow --state s3://test/state --lease 2s"), 1);
    folder.write("mended", "");
    (folder, bucket)
}

#[test]
fn a_second_run_does_not_fence_one_that_begins_while_it_looks() {
    let ((first, bucket), folder) = (failed_run(), Folder::new());
    folder.write("p.flow", first.read("p.flow"));
    let records = bucket.lock().unwrap().records();
    let later = Mutex::new(bucket.lock().unwrap().objects.split_off(&records[1]));
    let has_tried = AtomicBool::new(false);
    let store = start_store(&bucket, move |bucket, request, body| {
        let answer = bucket.answer(request, body);
        if has_tried.fetch_or(request.starts_with("PUT"), SeqCst) && request.contains("list-type") {
            bucket.objects.append(&mut later.lock().unwrap());
        }
        Some(answer)
    });
    assert_exits(&mut offshoot(&folder, &store, "run p.flow --state s3://test/state --lease 2s"), 2);
    assert_eq!(bucket.lock().unwrap().records(), records);
}

#[test]
fn a_root_that_takes_a_number_with_every_request_is_overtaken() {
    let (folder, bucket) = failed_run();
    let last = bucket.lock().unwrap().records().pop().unwrap();
    let content = bucket.lock().unwrap().objects[&last].clone();
    let (series, number) = last.rsplit_once('/').unwrap();
    let (series, next) = (series.to_owned(), Mutex::new(number.parse::<u64>().unwrap() + 1));
    let store = start_store(&bucket, move |bucket, request, body| {
        // It repeats its last write, just ahead of whoever wants the next number, until one further on has been taken.
        let mut next = next.lock().unwrap();
        let key = format!("{series}/{next:020}");
        if request.starts_with("PUT") && request.contains(&key) && bucket.records().pop().is_some_and(|it| it < key) {
            bucket.objects.insert(key, content.clone());
            *next += 1;
        }
        Some(bucket.answer(request, body))
    });
    assert_exits(&mut offshoot(&folder, &store, "resume s3://test/state"), 0);
}

const WRITES: &str = r#"treatment main() { bytes("x") | write("s3://test/out") }"#;

#[test]
fn an_upload_whose_beginning_was_not_answered_is_removed() {
    let (folder, bucket) = (Folder::new(), Arc::default());
    let store = start_store(&bucket, |bucket, request, body| {
        Some(bucket.answer(request, body)).filter(|_| !request.starts_with("POST") || bucket.uploads_begun > 1)
    });
    folder.write("p.flow", WRITES);
    assert_exits(&mut offshoot(&folder, &store, "run p.flow"), 0);
    assert_eq!(bucket.lock().unwrap().uploads, BTreeMap::new());
}

#[test]
fn a_request_is_repeated_with_new_keys_once_its_own_have_expired() {
    let (folder, bucket, stale) = (Folder::new(), Arc::default(), Mutex::new(None));
    let store = start_store(&bucket, move |bucket, request, body| {
        let token = header(request, "x-amz-security-token").map(String::from);
        let mut stale = stale.lock().unwrap();
        match &*stale {
            None => *stale = token,
            Some(_) if *stale == token => {
                return Some(("400 Old".into(), b"<Error><Code>ExpiredToken</Code></Error>".into()));
            }
            Some(_) => return Some(bucket.answer(request, body)),
        }
        Some(("503 Busy".into(), Vec::new()))
    });
    let keys = r#""AccessKeyId": "k", "SecretAccessKey": "s", "Expiration": "2020-01-01T00:00:00Z""#;
    folder.write("keys", format!(r#"echo '{{{keys}, "SessionToken": "'$$'"}}'"#));
    folder.write("config", "[profile p]\ncredential_process = sh keys");
    folder.write("p.flow", WRITES);
    let mut command = offshoot(&folder, &store, "run p.flow");
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY").env("AWS_PROFILE", "p");
    assert_exits(command.envs([("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "none")]), 0);
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn the_files_of_a_burst_appear_without_waiting_for_the_next() {
    with_bucket(|| {
        let folder = Folder::new();
        let mut run = folder.start_body(r#"stdin() | chunks(1000) | write_files("s3://test/burst")"#, "");
        run.feed(&noise(5500, 1));
        wait_until("five objects have appeared", || {
            crate::seaweed::keys("burst").iter().filter(|key| !key.contains(".offshoot-")).count() == 5
        });
        drop(run.take_input());
        run.succeeds();
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_command_on_an_engine_without_keys_runs_once() {
    with_bucket(|| {
        let folder = Folder::new();
        let mut orchestrator = folder.command(&crate::places::binary());
        orchestrator.args("orchestrator --backend local --listen 127.0.0.1:0 --scratch scratch".split(' '));
        orchestrator.env_remove("LC_TEST_FOLDER").env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
        let mut orchestrator = orchestrator.stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(orchestrator.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let script = format!("echo >> '{}'; head -c 40000000 /dev/urandom > app", folder.path("build.tally").display());
        let body = format!(
            r#"let build = sh("{script}", keep: ["app"]) on engine(); build.files | write_files("s3://test/keyless")"#
        );
        let ended = folder.start_body(&body, &format!("--orchestrator {url}")).exits();
        orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
        assert_eq!(get("keyless/app").map(|app| app.len()), Some(40_000_000), "{}", ended.stderr);
        assert_eq!(folder.tally("build"), 1);
    });
}
