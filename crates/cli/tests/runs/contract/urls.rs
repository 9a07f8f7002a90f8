//! Whole runs that read a URL.

use crate::support::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

/// What a server answers: a header and a body.
type Page = Arc<Mutex<(String, String)>>;

/// Gives its URL. It has nothing at `/none`, and refuses `/private` without its key.
fn serve(page: &Page) -> String {
    let (listener, page) = (TcpListener::bind("127.0.0.1:0").unwrap(), page.clone());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let head: Vec<_> =
                BufReader::new(&socket).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
            let status = match head.first().and_then(|line| line.split(' ').nth(1)) {
                Some(path) if path.starts_with("/none") => 404,
                Some("/private") => 403,
                _ => 200,
            };
            let (header, body) = page.lock().unwrap().clone();
            let len = body.len();
            _ = write!(
                socket,
                "HTTP/1.1 {status} X\r\n{header}\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n{body}"
            );
        }
    });
    url
}

#[test]
fn a_resume_never_joins_two_versions_of_a_url() {
    let versions = [
        ["etag: W/\"1\"", "etag: W/\"2\""],
        ["last-modified: Mon, 01 Jan 2024 00:00:00 GMT", "last-modified: Tue, 02 Jan 2024 00:00:00 GMT"],
        ["x-version: none", "x-version: none"],
    ];
    for ([old, new], query) in versions.into_iter().flat_map(|headers| [(headers, ""), (headers, "?key=1")]) {
        let (folder, page) = (Folder::new(), Page::new((old.into(), "version 1".into()).into()));
        let body = r#"read("URL") on engine() | write("first")
            if sh("hold end").status == 0 { read("URL") on engine() | write("second") }"#;
        let mut run = folder.start_body(&body.replace("URL", &format!("{}/page{query}", serve(&page))), "");
        run.until("it has written", |events| events.is_complete("first"));
        let (state, _) = run.crash();
        *page.lock().unwrap() = (new.into(), "version 2".into());
        folder.release("end");
        folder.resume(&state, "").ends("failed").assert_says("/page` has changed");
        assert!(!folder.has("second"));
    }
}

#[test]
fn a_try_catches_a_missing_page_but_not_a_refusal() {
    let (folder, url) = (Folder::new(), serve(&Page::new(("etag: \"1\"".into(), "text".into()).into())));
    let body = |path: &str| {
        format!(
            r#"let got = try {{ read("{url}/{path}") | sha256() }} on engine()
            (if got.ok {{ "found" }} else {{ "caught" }}) | bytes() | write("{path}")"#
        )
    };
    folder.start_body(&body("page"), "").succeeds();
    folder.start_body(&body("none"), "").succeeds();
    assert_eq!([folder.text("page"), folder.text("none")], ["found", "caught"]);
    folder.start_body(&body("private"), "").ends("failed").assert_says("403");
}

#[test]
fn a_secret_url_is_stored_nowhere_and_may_be_renewed() {
    let (folder, url) = (Folder::new(), serve(&Page::new(("etag: \"1\"".into(), "text".into()).into())));
    let program = r#"treatment main(url: Secret) {
        read_secret_url(url) | write("first")
        if sh("hold end").status == 0 { { read_secret_url(url) | write("second") } on engine() }
    }"#;
    folder.write("url", format!("{url}/private?signature=hunter2\n"));
    let mut run = folder.start(program, "url=file:url");
    run.until("it has written", |events| events.is_complete("first"));
    let (state, _) = run.crash();
    folder.write("url", format!("{url}/private?signature=hunter2-renewed\n"));
    folder.release("end");
    folder.resume(&state, "").succeeds();
    assert_eq!([folder.text("first"), folder.text("second")], ["text", "text"]);
    let holders = folder.command("grep").args(["-rl", "hunter2", "."]).output().unwrap().stdout;
    assert_eq!(String::from_utf8_lossy(&holders), "./url\n");
}

fn assert_no_signature_in(folder: &Folder, state: &str) {
    let found = folder.command("grep").args(["-rl", "hunter2", state]).output().unwrap();
    assert_eq!((found.status.code(), &*String::from_utf8_lossy(&found.stdout)), (Some(1), ""));
}

#[test]
fn a_success_forgets_a_signed_url_that_a_try_found_missing() {
    let (folder, url) = (Folder::new(), serve(&Page::new(("etag: \"1\"".into(), "text".into()).into())));
    let program = r#"treatment main(site: String, signature: String) {
        let got = try { read("{site}/none?signature={signature}") | sha256() }
        (if got.ok { "found" } else { "caught" }) | bytes() | write("out")
    }"#;
    let state = folder.start(program, &format!("site={url} signature=hunter2")).succeeds().state;
    assert_eq!(folder.text("out"), "caught");
    assert_no_signature_in(&folder, &state);
}

#[test]
fn a_success_forgets_a_signed_url_that_was_escaped_for_json() {
    let folder = Folder::new();
    let program = r#"treatment main(urls: List<String>) { exec(["true", urls[0]]) }"#;
    let state = folder.start(program, r#"urls=["https:\/\/host\/file?signature=hunter2"]"#).succeeds().state;
    assert_no_signature_in(&folder, &state);
}

#[test]
fn a_success_forgets_the_signed_url_of_a_command_that_had_failed() {
    let folder = Folder::new();
    let program = r#"treatment main(url: String) { exec(["sh", "-c", "test $(tally fetch) = 2", url]) }"#;
    let state = folder.start(program, "url=https://host/file?signature=hunter2").ends("failed").state;
    assert!(folder.text(&format!("{state}/commands.failed/1/surroundings.json")).contains("hunter2"));
    folder.resume(&state, "").succeeds();
    assert_no_signature_in(&folder, &state);
}
