//! A source that can't be read never passes for one that was.

use super::{made_by, shell};
use crate::support::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

/// The URL of a server that gives one answer to everything.
fn answering(answer: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/page", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            _ = BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            _ = stream.write_all(format!("HTTP/1.1 {answer}").as_bytes());
        }
    });
    url
}

#[test]
fn try_catches_a_secret_url_that_is_missing() {
    let folder = Folder::new();
    folder.write("url", answering("404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"));
    let text = "treatment main(url: Secret) { try { read_secret_url(url) | text() }.ok | to_json() | stdout() }";
    assert_eq!(folder.run(text, "url=file:url").text(), "false\n");
}

#[test]
fn ok_is_not_true_before_a_read_that_ends_the_run() {
    for (answer, rest) in [
        ("403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", ""),
        ("200 OK\r\nContent-Length: 9\r\nConnection: close\r\n\r\ncut", "| text()"),
        ("200 OK\r\nContent-Length: 9\r\nConnection: close\r\n\r\ncut", ""),
    ] {
        let folder = Folder::new();
        let body = format!(
            r#"let got = try {{ read("{}") {rest} }}
            if got.ok {{ exec(["tally", "deployed"], once: true) }}
            {}"#,
            answering(answer),
            if rest.is_empty() { r#"got.value | write("copy")"# } else { "" }
        );
        let ended = folder.start_body(&body, "").exits();
        assert_eq!((&*ended.status, folder.tally("deployed")), ("failed", 0), "{answer}");
    }
}

#[test]
#[ignore = "needs root"]
fn a_linked_folder_that_cannot_be_reached_fails_the_glob() {
    let folder = made_by("mkdir -p logs/one closed/two; touch {logs/one,closed/two}/a; ln -s ../closed/two logs/two");
    folder.write("p.flow", r#"treatment main() { read_files("logs/*/a") | count() }"#);
    let run = format!("setpriv --bounding-set=-dac_override,-dac_read_search '{}' run p.flow", crate::places::binary());
    let said = shell(&folder, &format!("chown 1234 closed; chmod 700 closed; ! {run} 2>&1"));
    assert!(said.contains("`two/`: Permission denied"), "{said}");
}

#[test]
fn a_command_that_exits_early_does_not_miss_a_later_part_that_cannot_begin() {
    let folder = made_by("seq 5000000 > first; ln -s missing link");
    let parts = r#"concat(read("first"), read("missing"))"#;
    for data in [
        format!("let data = {parts}"),
        format!("let data = {parts} on engine()"),
        r#"let last = read("missing"); let data = concat(read("first"), last)"#.into(),
    ] {
        let body = format!(
            r#"let all = try {{ {data}; (data | sh("head -1")).stdout }}
            concat(all.value, bytes("{{all.ok}}")) | stdout()"#
        );
        assert_eq!(folder.start_body(&body, "").succeeds().text(), "false", "{data}");
    }
    let item = r#"let data = concat(read("first"), f.data); data | sh("head -1")"#;
    let body = format!(r#"read_files("link") | each(f => {{ {item} }}) | stdout()"#);
    folder.start_body(&body, "").ends("failed").assert_says("has no `data`");
}
