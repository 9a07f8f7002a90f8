//! A run's inputs and outputs travel between the submitter and the service.

use crate::relay::relay;
use crate::support::{Service, answer, assert_contains};
use reqwest::Method;
use serde_json::json;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

const BUILD: &str = r#"treatment main(fails: Bool = false, absolute: String = "sum") {
    let built = sh('''./sré/make.sh''', files: read_files("sr*/**"), keep: ["out/**"])
    let saved = built.files | write_files("dist")
    read("big.bin") | gzip() | gunzip() | write("copy/big.bin")
    "x" | bytes() | write(absolute)
    "printed" | bytes() | stdout()
    if fails { sh('''sleep 1; false''', after: [saved]) }
}"#;

fn project(service: &Service) -> Vec<u8> {
    service.write("build.flow", BUILD);
    service
        .write("sré/make.sh", "#!/bin/sh\nmkdir -p out/empty; ls -A > out/seen; ln -s seen out/link; cp $0 out/tool");
    offshoot_os::set_file_mode(&service.path("sré/make.sh"), 0o755).unwrap();
    let mut big = vec![0; 9 << 20];
    fastrand::Rng::with_seed(1).fill(&mut big);
    fs::write(service.path("elsewhere.bin"), &big).unwrap();
    std::os::unix::fs::symlink("elsewhere.bin", service.path("big.bin")).unwrap();
    big
}

#[test]
fn inputs_go_up_and_outputs_come_back_whole() {
    let service = Service::new(&[]);
    let big = project(&service);
    let (far, absolute) = (service.path("big.bin"), format!("absolute={}", service.path("sum").display()));
    let words = ["submit", "build.flow", &absolute, "--upload", "sré", "--upload", far.to_str().unwrap()];
    let (printed, said) = service.command(&[&words[..], &["--download", "got here"]].concat(), 0);
    assert_eq!(printed, "printed");
    assert_contains(said, "aren't in the run's own folder: 1");
    assert!(fs::read(service.path("got here/copy/big.bin")).unwrap() == big);
    assert_eq!(service.read("got here/dist/out/seen"), "out\nsré\n");
    assert_eq!(fs::read_link(service.path("got here/dist/out/link")).unwrap().to_str(), Some("seen"));
    assert_eq!(offshoot_os::file_mode(&service.path("got here/dist/out/tool").metadata().unwrap()) & 0o100, 0o100);
    assert!(service.path("got here/dist/out/empty").is_dir());
    assert!(!service.path("dist").exists() && !service.path("got here/sré").exists());
}

#[test]
fn a_whole_folder_goes_up_without_the_services_own_and_a_failed_run_gives_what_it_finished() {
    let service = Service::new(&[]);
    project(&service);
    service.write("big.bin", "small");
    let old = UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    fs::File::options().write(true).open(service.path("big.bin")).unwrap().set_modified(old).unwrap();
    service.command(&["submit", "build.flow", "fails=true", "--upload", ".", "--download", "got"], 1);
    assert_eq!(service.read("got/copy/big.bin"), "small");
    let id = service.get("/v1/runs")["runs"][0]["id"].as_str().unwrap().to_owned();
    assert_eq!(service.run_path(&id, "work/big.bin").metadata().unwrap().modified().unwrap(), old);
    assert!(!service.run_path(&id, "work/.offshoot/service").exists());
}

#[test]
fn an_upload_that_is_too_big_or_unsound_is_refused_and_writes_nothing_outside_its_folder() {
    let service = Service::new(&["--upload-max", "1MiB"]);
    project(&service);
    assert_contains(service.command(&["submit", "build.flow", "--upload", "elsewhere.bin"], 2).1, "--upload-max");
    assert_contains(service.command(&["submit", "build.flow", "--upload", "none"], 2).1, "`none`");
    assert_eq!(fs::read_dir(service.path(".offshoot/service/uploads")).unwrap().count(), 0);

    let submit = |parts: serde_json::Value, code| {
        let submission = json!({ "program": "p.flow", "files": { "p.flow": "treatment main() {}" }, "upload": parts });
        answer(service.request(Method::POST, "/v1/runs").json(&submission), code)
    };
    let send = |part: Vec<u8>| answer(service.request(Method::POST, "/v1/uploads").body(part), 200)["id"].clone();
    assert_contains(submit(json!(["../token"]), 422), "unknown");
    assert_contains(submit(json!([send(vec![1; 2 << 20])]), 422), "--upload-max");

    // A link to a folder of this test, and then a file below that link.
    let script = r#"ln -s "$PWD/far" way; tar cf a.tar way; rm way; mkdir way; touch way/in; tar rf a.tar way/in"#;
    assert!(
        std::process::Command::new("sh").args(["-ec", script]).current_dir(&service.folder).status().unwrap().success()
    );
    for part in [fs::read(service.path("a.tar")).unwrap(), vec![b'x'; 1000]] {
        let run = submit(json!([send(part)]), 201);
        assert_contains(&service.expect(run["id"].as_str().unwrap(), "invalid")["message"], "cannot unpack");
    }
    assert!(!service.path("far/in").exists());
}

#[test]
fn a_download_keeps_hard_links_and_opens_nothing_up() {
    let service = Service::new(&[]);
    service.write("copy.flow", r#"treatment main() { read_files("in/**") | write_files("out") }"#);
    for (path, mode) in [("in/a", 0o644), ("in/key", 0o644), ("got/out/key", 0o600), ("kept", 0o644)] {
        service.write(path, path);
        offshoot_os::set_file_mode(&service.path(path), mode).unwrap();
    }
    fs::hard_link(service.path("in/a"), service.path("in/b")).unwrap();
    std::os::unix::fs::symlink("../../kept", service.path("got/out/a")).unwrap();
    // A default ACL stands in for the umask, which is the whole process's.
    let acl = std::process::Command::new("setfacl").args(["-dm", "o::-"]).arg(service.path("got/out")).status();
    assert!(acl.unwrap().success());
    service.command(&["submit", "copy.flow", "--upload", "in", "--download", "got"], 0);
    let found = |path| service.path(path).symlink_metadata().unwrap();
    assert_eq!(["got/out/key", "got/out/a"].map(|path| offshoot_os::file_mode(&found(path))), [0o600, 0o640]);
    assert_eq!(offshoot_os::name_count(&found("got/out/b")), 2);
    assert_eq!(["got/out/key", "got/out/b", "kept"].map(|path| service.read(path)), ["in/key", "in/a", "kept"]);
    assert_eq!(fs::read_dir(service.path("got/out")).unwrap().count(), 3);
}

fn upload_twice(start: impl FnOnce(&mut Service, &[&str])) {
    let mut service = Service::stopped();
    service.write("tokens", "the-token-of-ana ana build\nthe-token-of-cleo cleo\n");
    service.write(".offshoot/service/token", "the-token-of-ana");
    service.write("cleo", "the-token-of-cleo");
    start(&mut service, &["--token-file=tokens"]);
    let (mut random, mut body) = (fastrand::Rng::with_seed(1), [0; 16_000]);
    service.shell(&format!(
        "mkdir in; echo long > in/{0}; ln -s {0} in/link; truncate -s 99999 in/holes",
        "n".repeat(200)
    ));
    for number in 0..1000 {
        random.fill(&mut body);
        fs::write(service.path(&format!("in/{number}")), body).unwrap();
    }
    let look = "cat * | cksum; stat -c %Y 7";
    service.write("p.flow", &format!(r#"treatment main() {{ sh("{look}", files: read_files("in/*")) | stdout() }}"#));
    let sent = Arc::new(AtomicUsize::new(0));
    let counter = sent.clone();
    let url = relay(&service.url, move |_, piece| counter.fetch_add(piece.len(), SeqCst) < usize::MAX);
    let upload = |token: &str| {
        let words = ["submit", "p.flow", "--upload=in", "--wait", "--service", &url, "--token-file", token];
        assert_eq!(service.command(&words, 0).0, service.shell(&format!("cd in; bash -c '{look}'")));
        sent.swap(0, SeqCst)
    };
    assert!(upload("tokens") > 16_000_000);
    service.shell("echo more >> in/500; touch -d 2020-01-01 in/*");
    let again = upload("tokens");
    assert!(again < 2_000_000, "{again}");
    assert!(upload("cleo") > 16_000_000);

    let ids = json!([answer(service.request(Method::POST, "/v1/uploads").body("guessed"), 200)["id"]]);
    let as_cleo = |path| service.anonymous(Method::POST, path).bearer_auth("the-token-of-cleo");
    for _ in 0..2 {
        assert_eq!(answer(as_cleo("/v1/uploads/missing").json(&json!({ "ids": ids })), 200)["ids"], ids);
    }
    let probe = json!({ "program": "p.flow", "files": { "p.flow": "treatment main() {}" }, "upload": ids });
    assert_contains(answer(as_cleo("/v1/runs").json(&probe), 422), "unknown");
}

#[test]
fn a_later_upload_sends_only_what_its_own_team_has_not() {
    upload_twice(Service::start);
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_later_upload_to_a_replica_sends_only_what_its_own_team_has_not() {
    crate::replicas::with_shared(|shared| upload_twice(|replica, options| shared.start(replica, options)));
}

#[test]
fn a_part_that_is_gone_or_damaged_is_sent_again() {
    let service = Service::new(&[]);
    service.write("p.flow", "treatment main() {} # hello");
    let upload = |code| service.command(&["submit", "p.flow", "--upload=p.flow", "--wait"], code);
    upload(0);
    service.shell("rm .offshoot/service/uploads/*");
    upload(0);
    service.shell("sed -i s/hello/jello/ .offshoot/service/uploads/*");
    assert_contains(upload(2).1, "damaged");
    upload(0);
}

#[test]
fn one_more_upload_mends_every_damaged_part() {
    let service = Service::new(&[]);
    service.write("p.flow", "treatment main() {}");
    service.shell("head -c 20000000 /dev/urandom > in");
    let upload = |code| service.command(&["submit", "p.flow", "--upload=in", "--wait"], code);
    upload(0);
    service.shell("truncate -s 9 .offshoot/service/uploads/*");
    assert_contains(upload(2).1, "damaged");
    upload(0);
}

#[cfg(target_os = "linux")]
const COPY_TREE: &str = r#"treatment main() { read_files("in/**") | write_files("out") }"#;

#[test]
#[cfg(target_os = "linux")]
fn downloaded_hard_links_keep_the_rights_of_each_file_that_they_replace() {
    let service = Service::new(&[]);
    service.write("p.flow", COPY_TREE);
    service.shell("mkdir in out; echo new > in/a; chmod 644 in/a; ln in/a in/b; ln in/a in/c");
    service.shell("cd out; touch a b c; chmod 600 a b c; setfacl -m g:1001:r a c; setfacl -m g:1002:r b");
    let before = service.shell("getfacl out/*");
    service.command(&["submit", "p.flow", "--upload", "in", "--download", "."], 0);
    assert_eq!(service.shell("getfacl out/*"), before);
    assert_eq!(service.shell("cat out/*; stat -c %h out/*"), "new\nnew\nnew\n2\n1\n2\n");
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs root"]
fn a_downloaded_hard_link_is_a_copy_on_another_volume() {
    let service = Service::new(&[]);
    service.write("p.flow", COPY_TREE);
    service.shell("mkdir -p in/sub out/sub; echo 1 > in/a; ln in/a in/sub/b; echo 2 > in/z");
    let submit =
        format!(r#""{}" submit p.flow --service {} --upload in --download ."#, crate::places::binary(), service.url);
    let script = format!("unshare -m sh -ec 'mount -t tmpfs volume out/sub; {submit}; cat out/a out/sub/b out/z'");
    assert_eq!(service.shell(&script), "1\n1\n2\n");
}

#[test]
#[cfg(target_os = "linux")]
fn an_archive_arrives_as_it_was_packed_or_is_refused() {
    let service = Service::new(&[]);
    service.shell(
        "mkdir sub; mkfifo pipe; echo y > plain; for n in $(seq 40); do truncate -s +64K holes; echo x >> holes; done",
    );
    let run = |script: &str, status| {
        service.shell(&format!("({script}) > a.tar"));
        let part = service.request(Method::POST, "/v1/uploads").body(fs::read(service.path("a.tar")).unwrap());
        let files = json!({ "p.flow": r#"treatment main() { read_files("*") | write_files("out") }"# });
        let submission = json!({ "program": "p.flow", "files": files, "upload": [answer(part, 200)["id"]] });
        let run = answer(service.request(Method::POST, "/v1/runs").json(&submission), 201);
        service.expect(run["id"].as_str().unwrap(), status)
    };
    for (script, why) in [
        ("tar -c --sparse --format=pax holes", "sparse files in the pax format"),
        ("tar -c plain; tar -c sub", "follows the end"),
        ("cd sub; tar -cP ../plain", "`../plain`"),
        ("tar -c pipe", "`pipe`"),
    ] {
        assert_contains(&run(script, "invalid")["message"], why);
    }
    let long = "n".repeat(120);
    let with_line_end = format!("cp plain {long}; tar -c --format=pax --pax-option='comment:=one\n\ntwo' {long}");
    for (script, name) in [("tar -c --sparse holes plain", "holes"), (&with_line_end, &long)] {
        let saved = service.run_path(run(script, "succeeded")["id"].as_str().unwrap(), "work/out").join(name);
        assert!(fs::read(saved).unwrap() == fs::read(service.path(name)).unwrap());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn an_uploaded_link_that_leads_nowhere_fails_the_run_though_its_time_is_ahead() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { read_files("in/way/*", optional: true) | write_files("out") }"#);
    service.shell("mkdir in far; touch far/a; ln -s ../far in/way; touch -hd tomorrow in/way");
    assert_contains(service.command(&["submit", "p.flow", "--upload", "in", "--wait"], 1).1, "`in/way` leads nowhere");
}
