//! Sources in a bucket, which hosts keep from run to run.

use super::stores::{Bucket, offshoot};
use super::{reply, serve_bodies};
use crate::support::*;
use std::sync::{Arc, Mutex};

const SURVEY: &str = "find * -type f | LC_ALL=C sort | xargs cat | sha256sum | cut -c -64";

#[derive(Default)]
struct Store {
    bucket: Bucket,
    sent_bytes: usize,
    /// It gets other bytes once some are asked for.
    unsteady: Option<&'static str>,
    refusals_left: usize,
    has_empty_etags: bool,
}

impl Store {
    fn etag(&self, key: &str) -> String {
        let first = self.bucket.objects.get(key).and_then(|data| data.first()).copied().unwrap_or(0);
        if self.has_empty_etags { String::new() } else { first.to_string() }
    }

    /// Its first byte is its ETag.
    fn put(&mut self, key: &str, len: usize, version: u8) {
        let rest = noise(len - 1, key.bytes().fold(version.into(), |seed: u64, byte| seed * 3 + u64::from(byte)));
        self.bucket.objects.insert(key.into(), [&[version], &rest[..]].concat());
    }

    fn survey(&self) -> String {
        sha256(&Vec::from_iter(self.bucket.objects.values().flatten().copied()))
    }

    fn answer(&mut self, request: &str) -> (String, Vec<u8>) {
        let is_read = request.contains("\nrange: ");
        if is_read && self.refusals_left > 0 {
            self.refusals_left -= 1;
            return ("403 Forbidden".into(), Vec::new());
        }
        self.unsteady.take_if(|_| is_read).inspect(|key| self.put(key, 3 * MIB, 9));
        let (status, mut body) = self.bucket.answer(request, Vec::new());
        if request.contains("list-type") {
            let tagged = |item: &str| {
                let key = item.split_once("</Key>").map_or("", |(key, _)| key);
                item.replace("<ETag>1<", &format!("<ETag>{}<", self.etag(key)))
            };
            body = String::from_iter(str::from_utf8(&body).unwrap().split_inclusive("<Key>").map(tagged)).into();
        }
        // The download that confirms a range asks for no checksum.
        self.sent_bytes += if is_read && request.contains("x-amz-checksum-mode") { body.len() } else { 0 };
        let etag = self.etag(request.split(' ').nth(1).unwrap().trim_start_matches("/test/"));
        (format!("{status}\r\netag: \"{etag}\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT"), body)
    }
}

struct Scene(Folder, Arc<Mutex<Store>>, String);

impl Scene {
    fn new() -> Self {
        let mut store = Store::default();
        (0..20).for_each(|n| store.put(&format!("in/{}/f{n}", n / 5), 2000, 1));
        store.put("in/large", 3 * MIB, 1);
        store.bucket.objects.insert("in/none".into(), Vec::new());
        let store = Arc::new(Mutex::new(store));
        let own = store.clone();
        let url = serve_bodies(move |_, request, _, socket| {
            // A client that has ended may have sent only a part of its request.
            let answer = request.contains("\nhost: ").then(|| own.lock().unwrap().answer(request));
            answer.map_or(Ok(()), |(status, body)| reply(socket, &status, &body))
        });
        Self(Folder::new(), store, url)
    }

    fn run(&self, options: &str, script: &str, count: usize) -> std::process::Output {
        let step =
            format!("range({count}) | each(n => sh('''{script}''', {options}: all) on engine(), width: {count})");
        self.0.write(
            "p.flow",
            format!("treatment main() {{\nlet all = read_files(\"s3://test/in/**\")\n{step} | stdout()\n}}"),
        );
        // An engine stores a shared tree as it ends, if the disk has synced that within the grace period.
        offshoot(&self.0, &self.2, "run p.flow -q --scratch host --grace 1h").output().unwrap()
    }

    /// Gives how many bytes the bucket sent.
    #[track_caller]
    fn survey(&self, options: &str, then: &str, count: usize) -> usize {
        let output = self.run(options, &format!("{SURVEY}; {then}"), count);
        let mut store = self.1.lock().unwrap();
        assert!(output.status.success() && output.stdout == store.survey().repeat(count).as_bytes(), "{output:?}");
        std::mem::take(&mut store.sent_bytes)
    }
}

#[test]
fn a_later_run_fetches_only_new_versions_and_what_was_damaged() {
    for option in ["files", "shared"] {
        let scene = Scene::new();
        let are_new =
            format!(r#"test -z "$(find * -mtime +1)"; test ! large -ot "{}""#, scene.0.path("p.flow").display());
        let run = || scene.survey(option, &are_new, 1);
        assert_eq!([run(), run()], [3 * MIB + 40_000, 0]);
        scene.1.lock().unwrap().put("in/1/f5", 2000, 2);
        scene.1.lock().unwrap().bucket.objects.remove("in/2/f10");
        assert_eq!(run(), 2000);
        let damage = "for f in $(find host -name large); do chmod u+w $f; printf spoilt 1<> $f; done";
        assert!(scene.0.command("sh").args(["-ec", damage]).status().unwrap().success());
        assert_eq!(run(), 256 << 10);
    }
}

#[test]
fn an_empty_etag_names_no_version() {
    let scene = Scene::new();
    scene.1.lock().unwrap().has_empty_etags = true;
    scene.survey("files", ":", 1);
    scene.1.lock().unwrap().put("in/large", 3 * MIB, 2);
    scene.survey("files", ":", 1);
}

#[test]
fn engines_pass_objects_on() {
    let scene = Scene::new();
    scene.0.write("met/.keep", "");
    let meet = format!(
        "cd \"{}\"; touch $$; until [ $(ls | wc -l) -ge 4 ]; do sleep 0.05; done",
        scene.0.path("met").display()
    );
    // One that is silent for a while is passed over.
    assert!(scene.survey("shared", &meet, 4) < 12 * MIB);
}

#[test]
fn a_cached_command_needs_no_bytes_until_an_object_changes() {
    let scene = Scene::new();
    let run = || scene.survey("cache: true, files", "rm -r *", 1);
    assert!(run() > 0 && run() == 0);
    scene.1.lock().unwrap().put("in/1/f5", 2000, 2);
    assert!(run() > 0);
}

#[test]
fn the_root_reads_for_an_engine_that_is_refused() {
    let scene = Scene::new();
    scene.1.lock().unwrap().refusals_left = 1;
    scene.survey("files", ":", 1);
}

#[test]
fn an_object_that_is_replaced_after_the_listing_fails_the_run() {
    let scene = Scene::new();
    scene.1.lock().unwrap().unsteady = Some("in/large");
    let output = scene.run("files", SURVEY, 1);
    let is_named =
        String::from_utf8_lossy(&output.stderr).contains("in/large` has changed since the run first read it");
    assert!(output.status.code() == Some(1) && output.stdout.is_empty() && is_named, "{output:?}");
}
