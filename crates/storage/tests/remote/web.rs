//! `read` of a URL, from a small server that misbehaves in the ways that its paths name.

use crate::harness::*;
use crate::in_own_process;
use offshoot_treatment::Input;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;

const LEN: usize = 300_000;

/// Answers one request. `count` is the number of those before it.
fn answer(mut stream: impl Read + Write, count: usize) -> std::io::Result<()> {
    let lines = BufReader::new(&mut stream).lines().map_while(Result::ok);
    let lines: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let has = |word: &str| lines.first().is_some_and(|line| line.contains(word));
    let header = |name: &str| lines.iter().find_map(|line| line.strip_prefix(name));
    let version = if has("changing") { count as u64 } else { 0 };
    let (body, etag) = (random(version, LEN), format!("\"{version}\""));
    let from = header("range: bytes=").map_or(0, |range| range.trim_end_matches('-').parse().unwrap());
    let status = match () {
        _ if has("missing") => "404 Not Found".into(),
        _ if header("referer: ").is_some() => "403 Forbidden".into(),
        _ if has("elsewhere") => "302 Found\r\nlocation: /plain".into(),
        _ if has("busy") && count == 0 => "429 Too Many Requests\r\nretry-after: 1".into(),
        _ if has("moved") => format!("302 Found\r\nlocation: http://{}/", header("host: ").unwrap()),
        _ if header("if-match: ").is_some_and(|wanted| wanted != etag) => "412 Precondition Failed".into(),
        _ if from > 0 => format!("206 Partial Content\r\ncontent-range: bytes {from}-{}/{LEN}", LEN - 1),
        _ => "200 OK".to_owned(),
    };
    let etag = if has("tagged") { format!("etag: {etag}\r\n") } else { String::new() };
    write!(stream, "HTTP/1.1 {status}\r\n{etag}connection: close\r\ncontent-length: {}\r\n\r\n", LEN - from)?;
    let is_cut = has("cut") || has("breaking") && count.is_multiple_of(2);
    stream.write_all(&body[from..if is_cut { from.max(LEN * 6 / 10) } else { LEN }])?;
    stream.flush()
}

/// Runs a test with the URL of a TLS server, whose certificate is trusted or not.
fn with_server(is_trusted: bool, test: impl FnOnce(&str)) {
    let set_up = || {
        let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
        let trusted = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&trusted, if is_trusted { &own } else { &other }.cert.pem()).unwrap();
        let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
        let builder = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = Arc::new(builder.with_single_cert(vec![own.cert.der().clone()], key.into()).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (count, socket) in listener.incoming().flatten().enumerate() {
                let stream = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket);
                std::thread::spawn(move || answer(stream, count));
            }
        });
        let settings = vec![("SSL_CERT_FILE", trusted.path().display().to_string()), ("SERVER", url)];
        (trusted, settings)
    };
    in_own_process(set_up, || test(&std::env::var("SERVER").unwrap()));
}

#[test]
fn a_broken_download_carries_on_with_or_without_ranges() {
    with_server(true, |server| {
        let engine = Engine::detached();
        for path in ["breaking", "breaking-tagged", "plain", "tagged"] {
            let url = format!("{server}/{path}");
            assert!(bytes_of(&engine.read("read", &[&url]).unwrap()) == random(0, LEN));
            let mut source = engine.start("read", 1, &[&url], None).unwrap();
            let start = source.step(Input::Room, 1000).unwrap();
            let rest = engine.start("read", 1, &[&url], Some(&source.state())).unwrap().drain().unwrap();
            assert!(bytes_of(&[start, rest].concat()) == random(0, LEN));
        }
    });
}

#[test]
fn a_short_changed_or_missing_body_is_a_failure() {
    with_server(true, |server| {
        let read = |path| Engine::detached().read("read", &[&format!("{server}/{path}")]);
        assert_fails(read("cut-changing"), "has changed");
        assert_fails(read("cut-changing-tagged"), "has changed");
        assert_fails(read("cut-tagged"), "can't read");
        assert_fails(read("missing?token=secret"), "/missing`: the server answers 404");
        assert_fails(read("moved"), "without TLS");
    });
}

#[test]
fn an_unknown_certificate_is_refused() {
    with_server(false, |server| assert_fails(Engine::detached().read("read", &[server]), "certificate"));
}

#[test]
fn a_redirect_does_not_pass_the_query_on() {
    with_server(true, |server| {
        let body = Engine::detached().read("read", &[&format!("{server}/elsewhere?token=secret")]).unwrap();
        assert!(bytes_of(&body) == random(0, LEN));
    });
}

#[test]
fn a_busy_server_gets_the_pause_that_it_asks_for() {
    with_server(true, |server| {
        let began = std::time::Instant::now();
        assert!(bytes_of(&Engine::detached().read("read", &[&format!("{server}/busy")]).unwrap()) == random(0, LEN));
        assert!(began.elapsed().as_secs() >= 1);
    });
}
