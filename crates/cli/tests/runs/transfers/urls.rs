//! All steps get one version of a URL, or the run fails.

use super::{head, header, reply, serve};
use crate::support::*;
use std::io::{Read, Write};

/// The second read starts when the first has ended.
fn read_twice(url: &str, first: &str) -> String {
    format!(
        r#"let one = read("{url}") | {first} | write("one")
        if one >= 0 {{ read("{url}") on engine() | write("other") }}"#
    )
}

#[test]
fn a_step_that_reads_only_the_start_has_the_version_of_the_others() {
    // An ETag says nothing of what another target of a redirect holds.
    for path in ["/page", "/latest"] {
        let server = serve(move |count, request, socket| match request.contains("/latest") {
            true => reply(socket, &format!("302 Found\r\nlocation: /tagged-{count}"), b""),
            false => {
                let status = if request.contains("tagged") { "200 OK\r\netag: \"1\"" } else { "200 OK" };
                reply(socket, status, &[format!("version {count}\n").into(), b"rest\n".repeat(8 * MIB)].concat())
            }
        });
        let body = read_twice(&(server + path), "lines() | take(1) | unlines()");
        Folder::new().start_body(&body, "").ends("failed").assert_says("has changed");
    }
}

#[test]
fn one_content_is_the_same_however_it_is_cut_or_framed() {
    let server = serve(|count, _, socket| {
        let content = noise(3 * MIB, 1);
        if count == 0 {
            socket.write_all(&[&head("200 OK", content.len()), &content[..1000]].concat())?;
            keep_up_for(0.3);
            return socket.write_all(&content[1000..]);
        }
        write!(socket, "HTTP/1.1 200 OK\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n{:x}\r\n", 3 * MIB)?;
        socket.write_all(&[&content[..], b"\r\n0\r\n\r\n"].concat())
    });
    let folder = Folder::new();
    folder.start_body(&read_twice(&server, "xor(0)"), "").succeeds();
    ["one", "other"].into_iter().for_each(|name| assert_same(&folder.read(name), &noise(3 * MIB, 1)));
}

#[test]
fn a_broken_download_carries_on_where_it_was_first_redirected() {
    let server = serve(|count, request, socket| {
        if request.contains("/latest") {
            return reply(socket, &format!("302 Found\r\nlocation: /file-{count}"), b"");
        }
        let content = noise(MIB, request.contains("/file-0").into());
        match header(request, "range").map(|range| range["bytes=".len()..range.len() - 1].parse().unwrap()) {
            None => socket.write_all(&[&head("200 OK\r\netag: \"1\"", MIB), &content[..MIB / 2]].concat()),
            Some(from) => {
                let status = format!("206 Part\r\netag: \"1\"\r\ncontent-range: bytes {from}-{}/{MIB}", MIB - 1);
                reply(socket, &status, &content[from..])
            }
        }
    });
    let ended = Folder::new().start_body(&format!(r#"read("{server}/latest") | stdout()"#), "").succeeds();
    assert_same(&ended.stdout, &noise(MIB, 1));
}

#[test]
fn a_wide_each_of_downloads_keeps_to_its_memory() {
    let content = noise(6 * MIB, 1);
    let expected = sha256(&content).repeat(200);
    let server = serve(move |_, _, socket| {
        socket.write_all(&head("200 OK", content.len())).and_then(|()| socket.write_all(&content))
    });
    let body = format!(r#"range(200) | each(n => read("{server}/{{n}}") | sha256() | bytes(), width: 200) | stdout()"#);
    let ended = Folder::new().start_body(&body, "--memory 64MiB").succeeds();
    assert_eq!(ended.text().replace('\n', ""), expected.replace('\n', ""));
    ended.assert_kept_to(64);
}

/// Over HTTP/2 they would share its window.
#[test]
fn no_two_downloads_share_a_connection() {
    let server = serve(|_, _, socket| {
        socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\nx")?;
        socket.read_exact(&mut [0])?;
        reply(socket, "403 Shared", b"")
    });
    Folder::new().start_body(&read_twice(&server, "xor(0)"), "--single").succeeds();
}

#[test]
fn a_try_does_not_use_up_a_url_that_is_good_for_one_request() {
    let server = serve(|count, _, socket| reply(socket, if count == 0 { "200 OK" } else { "410 Gone" }, b"data"));
    let body = format!(r#"let got = try {{ read("{server}") }}; if got.ok {{}}; got.value | stdout()"#);
    assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "data");
}

#[test]
fn a_download_that_waits_for_its_trys_ok_is_fetched_once_though_it_outgrows_the_spool() {
    let tries = [
        "try { read(URL) }",
        "try { read(URL) | xor(0) } on engine()",
        "try { read(URL) on engine() }",
        "try { items([URL]) | each(url => read(url)) }",
        "try { items([URL]) | each(url => read(url) on engine()) }",
    ];
    for attempt in tries {
        let server = serve(|count, _, socket| reply(socket, "200 OK", &vec![count as u8; 120 * MIB]));
        let attempt = attempt.replace("URL", &format!("{server:?}"));
        let body = format!("let got = {attempt}; if got.ok {{ got.value | sha256() | bytes() | stdout() }}");
        let ended = Folder::new().start_body(&body, "--spool 16MiB --memory 64MiB").succeeds();
        assert_eq!(sha256(&vec![0; 120 * MIB]).trim(), ended.text());
    }
}

#[test]
fn nor_does_a_wide_each_of_tries_use_up_its_urls() {
    let used = std::sync::Mutex::new(std::collections::HashSet::new());
    let server = serve(move |_, request, socket| {
        let is_new = used.lock().unwrap().insert(request.lines().next().unwrap_or_default().to_owned());
        reply(socket, if is_new { "200 OK" } else { "410 Gone" }, b"data")
    });
    let item = format!(r#"let got = try {{ read("{server}/{{n}}") }}; if got.ok {{ got.value }} else {{ bytes("") }}"#);
    let body = format!("range(1000) | each(n => {{ {item} }}, width: 200) | stdout()");
    assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "data".repeat(1000));
}
