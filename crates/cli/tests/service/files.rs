//! A run's outputs and reports, one by one.

use crate::object_storage::seaweed;
use crate::support::{Service, answer};
use reqwest::Method;
use serde_json::json;

const PROGRAM: &str = r#"treatment main() {
    let made = sh('''echo '<script>1</script>' > 'a é#.html'; seq 2000000 > big; ln big twin; : > empty; seq 3 > z
        ln -s ../p.flow link; ln -s .. up; echo '<testsuite/>' > r.xml''',
        keep: ["*.html", "big", "twin", "empty", "link", "up", "z"], reports: ["r.xml"])
    made.files | write_files("out")
}"#;

/// Gives the id of the run.
pub fn leave_artifact(service: &Service) -> String {
    let program = r#"treatment main() { sh("echo picture > shot", artifacts: ["shot"]) }"#;
    let id = service.submit(&json!({ "program": "p", "files": { "p": program } }));
    service.expect(&id, "succeeded");
    id
}

pub fn expect_artifact(service: &Service, id: &str) {
    let (files, path) = (format!("/v1/runs/{id}/files"), "commands.artifacts/sh/1/shot");
    assert_eq!(service.get(&files)["files"], json!([{ "path": path, "kind": "artifact", "bytes": 8 }]));
    assert_eq!(service.text(&format!("{files}/{path}")), "picture\n");
}

fn gives_each_file(service: &Service) {
    service.write("p.flow", PROGRAM);
    let id = service.command(&["submit", "p.flow", "--upload", "p.flow"], 0).0.trim().to_owned();
    service.expect(&id, "succeeded");
    let (files, big) = (format!("/v1/runs/{id}/files"), service.shell("seq 2000000"));
    let output = |path: &str, bytes: usize| json!({ "path": path, "kind": "output", "bytes": bytes });
    let report = json!({ "path": "commands.reports/made/sh/1/r.xml", "kind": "report", "bytes": 13 });
    let all = json!([
        output("out/a é#.html", 19),
        output("out/big", big.len()),
        output("out/empty", 0),
        output("out/twin", big.len()),
        output("out/z", 6),
        report
    ]);
    assert_eq!(service.get(&files), json!({ "files": all, "elsewhere": 0, "only_in_archive": 2 }));

    let get = |path: &str| service.request(Method::GET, &format!("{files}/{path}"));
    let page = get("out/a%20%C3%A9%23.html").send().unwrap();
    let header = |name| page.headers()[name].to_str().unwrap();
    assert_eq!([header("content-type"), header("x-content-type-options")], ["text/html", "nosniff"]);
    assert!(header("content-security-policy").starts_with("sandbox;"));
    assert_eq!(page.text().unwrap(), "<script>1</script>\n");
    for (path, text) in [
        ("out/big", &*big),
        ("out/twin", &big),
        ("out/empty", ""),
        ("out/z", "1\n2\n3\n"),
        ("commands.reports/made/sh/1/r.xml", "<testsuite/>\n"),
    ] {
        assert!(service.text(&format!("{files}/{path}")) == text, "{path}");
    }

    let end = big.len();
    for (asked, range) in [
        ("0-0", 0..1),
        ("1000001-9000000", 1_000_001..9_000_001),
        ("-8", end - 8..end),
        ("14000000-", 14_000_000..end),
        ("14000000-99999999999", 14_000_000..end),
    ] {
        let part = get("out/twin").header("range", format!("bytes={asked}")).send().unwrap();
        assert_eq!(part.status(), 206);
        assert_eq!(part.headers()["content-range"], format!("bytes {}-{}/{end}", range.start, range.end - 1));
        assert!(part.text().unwrap() == big[range], "{asked}");
    }
    answer(get("out/z").header("range", "bytes=6-"), 416);
    for ignored in ["bytes=0-1,3-4", "bytes=3-1", "lines=1-2"] {
        assert_eq!(get("out/z").header("range", ignored).send().unwrap().text().unwrap(), "1\n2\n3\n");
    }

    std::os::unix::fs::symlink("../journal", service.run_path(&id, "state/commands.reports/link")).unwrap();
    std::os::unix::fs::symlink("..", service.run_path(&id, "state/commands.reports/up")).unwrap();
    for path in ["p.flow", "out", "out/link", "out/up/p.flow", "out%2F..%2Fp.flow", "..%2Fstdout", "out/none"] {
        answer(get(path), 404);
    }
    for path in ["link", "up/commands.log", "made", "..%2Fcommands.log", "a%00"] {
        answer(get(&format!("commands.reports/{path}")), 404);
    }
}

#[test]
fn each_output_and_report_comes_by_itself_and_nothing_else_does() {
    gives_each_file(&Service::new(&[]));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn each_output_comes_by_itself_from_a_backup() {
    seaweed::with_bucket(|| gives_each_file(&Service::new(&["--state=s3://test/single-files"])));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn artifacts_outlast_their_roots_folder_beside_those_that_an_earlier_release_left_there() {
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/artifacts"]);
        service.write("p.flow", r#"treatment main() { sh("seq 500000 > big; : > empty", artifacts: ["*"]) }"#);
        let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
        service.expect(&id, "succeeded");
        let local = service.run_path(&id, "state/commands.artifacts/sh/1");
        std::fs::rename(local.join("big"), local.join("earlier")).unwrap();
        std::fs::remove_file(local.join("empty")).unwrap();

        let (files, big) = (format!("/v1/runs/{id}/files"), service.shell("seq 500000"));
        let all = [("big", &*big), ("earlier", &big), ("empty", "")].map(|(name, text)| {
            let path = format!("commands.artifacts/sh/1/{name}");
            assert!(service.text(&format!("{files}/{path}")) == text, "{name}");
            json!({ "path": path, "kind": "artifact", "bytes": text.len() })
        });
        assert_eq!(service.get(&files)["files"], json!(all));
        let request = service.request(Method::GET, &format!("{files}/commands.artifacts/sh/1/big"));
        let part = request.header("range", "bytes=1000001-2500000").send().unwrap();
        assert!(part.text().unwrap() == big[1_000_001..2_500_001]);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn small_artifacts_come_whole_out_of_the_packs_that_they_share() {
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/packed"]);
        let script = "for n in $(seq 40); do yes $n | head -c $((n * 4000)) > $n; done";
        service.write("p.flow", &format!("treatment main() {{ sh('''{script}''', artifacts: [\"*\"]) }}"));
        let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
        service.expect(&id, "succeeded");
        for number in 1..=40 {
            let path = format!("/v1/runs/{id}/files/commands.artifacts/sh/1/{number}");
            let text = &format!("{number}\n").repeat(number * 2000)[..number * 4000];
            assert!(service.text(&path) == text, "{number}");
            let part = service.request(Method::GET, &path).header("range", "bytes=1-10").send().unwrap();
            assert_eq!(part.text().unwrap(), text[1..11]);
        }
    });
}
