//! Commands that read parts of objects, and reads that seek.

use super::stores::offshoot;
use super::{head, header, reply, serve};
use crate::support::*;
use rustix::process::Signal;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const TERABYTE: usize = 1 << 40;
const CLIP_BYTES: usize = 3_000_001;
const OBJECTS: [(&str, usize); 3] = [("big/film", TERABYTE), ("in/a/b/clip", CLIP_BYTES), ("in/note", 10)];
/// Faults are only for ranges that start past this.
const FAULTY_FROM: usize = MIB;

/// Makes its objects' bytes up as they are asked for.
#[derive(Default)]
struct Store {
    version: AtomicUsize,
    sent_bytes: AtomicUsize,
    refusals_left: AtomicUsize,
    is_stalled: AtomicBool,
    stalls: AtomicUsize,
}

fn content(range: std::ops::Range<usize>, version: usize) -> Vec<u8> {
    range.map(|offset| ((offset + version) % 251) as u8).collect()
}

/// As `sha256sum` prints it.
fn sum(bytes: &[u8]) -> String {
    sha256(bytes).replace('\n', "  -\n")
}

struct Scene {
    folder: Folder,
    store: Arc<Store>,
    url: String,
}

impl Scene {
    fn new() -> Self {
        let store = Arc::<Store>::default();
        let own = store.clone();
        let url = serve(move |_, request, socket| {
            let (version, target) = (own.version.load(SeqCst), request.split(' ').nth(1).unwrap_or_default());
            if let Some((_, rest)) = target.split_once("prefix=") {
                let prefix = rest.split('&').next().unwrap().replace("%2f", "/");
                let rest = format!("<LastModified>2026-01-01T00:00:00Z</LastModified><ETag>{version}</ETag>");
                let listed = OBJECTS.iter().filter(|(key, _)| key.starts_with(&prefix));
                let items =
                    listed.map(|(key, size)| format!("<Contents><Key>{key}</Key><Size>{size}</Size>{rest}</Contents>"));
                return reply(
                    socket,
                    "200 OK",
                    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(items)).as_bytes(),
                );
            }
            let Some(&(_, size)) = OBJECTS.iter().find(|(key, _)| target.ends_with(key)) else {
                return reply(socket, "404 None", b"<Error><Code>NoSuchKey</Code></Error>");
            };
            let stamp = format!("etag: \"{version}\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT");
            let Some((from, last)) = header(request, "range").and_then(|it| it["bytes=".len()..].split_once('-'))
            else {
                return socket.write_all(&head(&format!("200 OK\r\n{stamp}"), size));
            };
            let (from, last) = (from.parse().unwrap(), (size - 1).min(last.parse().unwrap()));
            if from >= FAULTY_FROM && own.is_stalled.load(SeqCst) {
                own.stalls.fetch_add(1, SeqCst);
                wait_until("the store may answer", || !own.is_stalled.load(SeqCst));
            }
            if from >= FAULTY_FROM && own.refusals_left.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok() {
                return reply(socket, "403 Forbidden", b"");
            }
            // The download that confirms a range asks for no checksum.
            if request.contains("x-amz-checksum-mode") {
                own.sent_bytes.fetch_add(last + 1 - from, SeqCst);
            }
            let status = format!("206 Part\r\n{stamp}\r\ncontent-range: bytes {from}-{last}/{size}");
            reply(socket, &status, &content(from..last + 1, version))
        });
        Self { folder: Folder::new(), store, url }
    }

    fn command(&self, body: &str, options: &str) -> Command {
        self.folder.write("p.flow", format!("treatment main() {{\n{body}\n}}"));
        offshoot(&self.folder, &self.url, format!("run p.flow -q {options}").trim())
    }

    #[track_caller]
    fn printed(&self, body: &str, options: &str) -> String {
        let output = self.command(body, options).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn assert_fails(&self, body: &str, words: &str) {
        let output = self.command(body, "").output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && output.stdout.is_empty() && said.contains(words), "{output:?}");
    }
}

/// It would take a failed read for the end.
const CARELESS: &str = r#"sh('''tally start > /dev/null; (cat a/b/clip || :) | sha256sum; tally end > /dev/null''',
    mounted: read_files("s3://test/in/**"), check: false, repeatable: true) | stdout()"#;

#[test]
#[ignore = "needs root and FUSE"]
fn workers_fetch_only_their_parts_of_a_terabyte() {
    let scene = Scene::new();
    let body = r#"let film = read_files("s3://test/big/*")
        range(4) | each(n => sh('''stat -c '%s %a %F' film; dd if=film bs=1M skip=$AT count=16 status=none | sha256sum''',
            env: { AT: n * 300000 }, mounted: film) on pool(size: 2), width: 2) | stdout()"#;
    let part = |n| format!("{TERABYTE} 444 regular file\n{}", sum(&content(n * MIB..(n + 16) * MIB, 0)));
    assert_eq!(scene.printed(body, "--memory 64MiB"), String::from_iter((0..4).map(|n| part(n * 300_000))));
    assert!(scene.store.sent_bytes.load(SeqCst) < 64 * MIB * 12 / 10, "{:?}", scene.store.sent_bytes);
}

fn assert_usual_folder(scene: &Scene, options: &str) {
    let body = r#"let inputs = read_files("s3://test/in/**")
        let run = sh('''find . -type f -printf '%p %s %m\n' | sort; sha256sum < a/b/clip; cmp a/b/clip <(cat parts/*)
            touch "$TMPDIR/new"; ln "$TMPDIR/new" a/b/new''', files: "x" | bytes() | file("a/own"), keep: ["note"],
            mounted: concat(inputs, read("s3://test/in/a/b/clip") | chunks(2MiB) | under("parts"),
                read("s3://test/in/a/b/clip") | file("twice"), read("s3://test/in/note") | file("twice"))) on engine()
        let sums = concat(run.files, inputs) | each(f => f.data | exec(["sha256sum"]))
        concat(run.stdout, sums) | stdout()"#;
    let listed = "./a/b/clip 3000001 444\n./a/own 1 644\n./note 10 444\n./parts/00000000 2097152 444\n\
        ./parts/00000001 902849 444\n./twice 10 444\n";
    let [clip, note] = [CLIP_BYTES, 10].map(|size| sum(&content(0..size, 0)));
    assert_eq!(scene.printed(body, options), format!("{listed}{clip}{note}{clip}{note}"));
}

#[test]
fn mounted_files_mix_with_other_files_and_readers() {
    let scene = Scene::new();
    ["", "--single"].into_iter().for_each(|options| assert_usual_folder(&scene, options));
    scene.folder.write("local/a", "text");
    let body = r#"sh("stat -c %a a; cat a", mounted: read_files("local/*")) on engine() | stdout()"#;
    assert_eq!(scene.printed(body, ""), "444\ntext");
}

#[test]
#[ignore = "needs root and FUSE"]
fn without_fuse_the_same_files_are_fetched_whole() {
    namespace::isolated(|namespace, _| {
        namespace.tool("mount --bind /dev/null /dev/fuse");
        let scene = Scene::new();
        assert_usual_folder(&scene, "--state state");
        assert!(scene.folder.ask("logs state").contains("fetching the files whole"));
    });
}

#[test]
#[ignore = "needs root and FUSE"]
fn a_mounted_file_stays_as_it_is_and_where_it_is() {
    let body = r#"sh('''for try in "tee a/b/clip" "rm note" "mv a out" "mv a/b out"; do $try 2> /dev/null || echo no; done''',
        mounted: read_files("s3://test/in/**")) | stdout()"#;
    assert_eq!(Scene::new().printed(body, ""), "no\n".repeat(4));
}

#[test]
#[ignore = "needs root and FUSE"]
fn a_failed_read_loses_the_attempt_whatever_its_status() {
    let scene = Scene::new();
    scene.store.refusals_left.store(1, SeqCst);
    assert_eq!(scene.printed(CARELESS, ""), sum(&content(0..CLIP_BYTES, 0)));
    assert_eq!(["start", "end"].map(|name| scene.folder.tally(name)), [2, 1]);
    scene.store.refusals_left.store(usize::MAX, SeqCst);
    scene.assert_fails(CARELESS, "3 attempts in a row could not read a mounted file");
    assert_eq!(["start", "end"].map(|name| scene.folder.tally(name)), [5, 1]);
}

#[test]
#[ignore = "needs root and FUSE"]
fn an_object_that_is_replaced_fails_the_run() {
    let scene = Scene::new();
    let run = scene.command(&CARELESS.replace("tally start", "hold start"), "").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("it has started", || scene.folder.tally("start") == 1);
    scene.store.version.store(1, SeqCst);
    scene.folder.release("start");
    let output = run.wait_with_output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("has changed"), "{output:?}");
}

#[test]
#[ignore = "needs root and FUSE"]
fn the_root_reads_for_an_engine_that_the_store_refuses() {
    let scene = Scene::new();
    scene.store.refusals_left.store(1, SeqCst);
    assert_eq!(
        scene.printed(&CARELESS.replace("| stdout", "on engine() | stdout"), ""),
        sum(&content(0..CLIP_BYTES, 0))
    );
    assert_eq!((scene.folder.tally("start"), scene.store.refusals_left.load(SeqCst)), (1, 0));
}

#[test]
#[ignore = "needs root and FUSE"]
fn the_cache_knows_an_object_by_its_version_without_reading_it() {
    let scene = Scene::new();
    let body = r#"sh('''tally ran > /dev/null; head -c 9 film | sha256sum''', mounted: read_files("s3://test/big/*"),
        cache: true) on engine() | stdout()"#;
    for (version, runs) in [(0, 1), (0, 1), (1, 2)] {
        scene.store.version.store(version, SeqCst);
        assert_eq!(scene.printed(body, "--cache cache"), sum(&content(0..9, version)));
        assert_eq!(scene.folder.tally("ran"), runs);
    }
}

#[test]
#[ignore = "needs root and FUSE"]
fn time_spent_waiting_for_the_store_is_no_part_of_a_timeout() {
    let scene = Scene::new();
    scene.store.is_stalled.store(true, SeqCst);
    let mut run =
        scene.command(&CARELESS.replace("check: false", "timeout: 15s"), "").stdout(Stdio::null()).spawn().unwrap();
    wait_until("a read waits", || scene.store.stalls.load(SeqCst) > 0);
    keep_up_for(17.0);
    scene.store.is_stalled.store(false, SeqCst);
    assert!(run.wait().unwrap().success());
    scene.assert_fails(r#"sh("cat note; sleep 600", mounted: read_files("s3://test/in/**"), timeout: 100ms)"#, "time");
}

#[test]
#[ignore = "needs root and FUSE"]
fn an_engine_that_is_killed_during_a_read_leaves_no_mount_or_process() {
    let scene = Scene::new();
    scene.store.is_stalled.store(true, SeqCst);
    let mut run = scene.command(CARELESS, "--state state").stdout(Stdio::null()).spawn().unwrap();
    wait_until("a read waits", || scene.store.stalls.load(SeqCst) > 0);
    let sees_mount =
        |pid: u32| std::fs::read_to_string(format!("/proc/{pid}/mounts")).is_ok_and(|it| it.contains("/a/b/clip fuse"));
    assert!(scene.folder.processes().into_iter().any(sees_mount) && !sees_mount(run.id()));
    run.kill().and_then(|()| run.wait()).unwrap();
    wait_until("its processes have gone", || scene.folder.processes().is_empty());
    assert!(!sees_mount(std::process::id()));
    scene.store.is_stalled.store(false, SeqCst);
}

#[test]
#[ignore = "needs root and FUSE"]
fn no_read_fails_between_the_end_of_an_engine_and_that_of_its_command() {
    for reader in ["cat a/b/clip", "dd if=a/b/clip bs=64k iflag=direct"] {
        let scene = Scene::new();
        scene.store.is_stalled.store(true, SeqCst);
        let [guard, said, ended] = ["guard", "said", "ended"].map(|name| scene.folder.path(name));
        // A write to the engine would end it with SIGPIPE.
        let script = format!("echo $PPID > {guard:?}; {reader} > /dev/null 2> {said:?} || :; : > {ended:?}");
        let body = format!(r#"sh('''{script} ''', mounted: read_files("s3://test/in/**"))"#);
        let mut run = scene.command(&body, "").spawn().unwrap();
        wait_until("a read waits", || scene.store.stalls.load(SeqCst) > 0);
        let guard = scene.folder.text("guard").trim().parse().unwrap();
        scene.folder.signal(guard, Signal::STOP);
        run.kill().and_then(|()| run.wait()).unwrap();
        keep_up_for(1.0);
        // The system may have woken it already, as an orphan.
        scene.folder.try_signal(guard, Signal::CONT);
        wait_until("its processes have gone", || scene.folder.processes().is_empty());
        assert!(!ended.exists(), "{reader}: {}", scene.folder.text("said"));
        scene.store.is_stalled.store(false, SeqCst);
    }
}

#[test]
fn a_read_before_a_skip_seeks() {
    let scene = Scene::new();
    let body = r#"items([1, 2, 3]) | each(n => read("s3://test/big/film") | skip(n * 512GiB - 5) | take(9) | exec(["sha256sum"])) | stdout()"#;
    let parts = [TERABYTE / 2 - 5..TERABYTE / 2 + 4, TERABYTE - 5..TERABYTE, 0..0];
    assert_eq!(scene.printed(body, ""), parts.map(|it| sum(&content(it, 0))).concat());
    std::fs::File::create(scene.folder.path("sparse")).unwrap().write_all_at(b"the end", TERABYTE as u64).unwrap();
    let body = r#"concat(read("sparse") | skip(1024GiB + 4), read("sparse") | skip(2048GiB)) | stdout()"#;
    assert_eq!(scene.printed(body, "--timeout 2m"), "end");
    scene.assert_fails(r#"items([-1]) | each(n => read("p.flow") | skip(n)) | stdout()"#, "at least 0");
}
