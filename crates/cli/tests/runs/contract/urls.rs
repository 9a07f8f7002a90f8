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
                Some("/none") => 404,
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
