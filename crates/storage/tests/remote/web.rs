//! `read` of a URL, from a small server that misbehaves in the ways that its paths name.

use crate::harness::*;
use crate::in_own_process;
use offshoot_treatment::Input;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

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
    let to = if has("stingy") && from > 0 { LEN.min(from + 50_000) } else { LEN };
    let whole = if has("vague") { "*".into() } else { LEN.to_string() };
    let from = if has("early") && from > 0 { from / 1024 * 1024 } else { from };
    let status = match () {
        _ if has("packed") && header("accept-encoding: ") != Some("identity") => {
            "200 OK\r\ncontent-encoding: br".into()
        }
        _ if has("coded") => "200 OK\r\ntransfer-encoding: gzip".into(),
        _ if has("first-part") => format!("200 OK\r\ncontent-range: bytes 0-{}/{}", LEN - 1, LEN + 1),
        _ if has("last-part") => format!("200 OK\r\ncontent-range: bytes 1-{LEN}/{}", LEN + 1),
        _ if has("overstated") => format!("200 OK\r\ncontent-range: bytes 0-{LEN}/{}", LEN + 1),
        _ if has("spanned") => format!("200 OK\r\ncontent-range: bytes 0-{}/{whole}", LEN - 1),
        _ if has("closed") && count == 0 => {
            let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3));
            format!("503 Service Unavailable\r\nretry-after: {date}")
        }
        _ if has("deployed") && count < 4 => return Ok(()),
        _ if has("deployed") && count < 8 => "502 Bad Gateway".into(),
        _ if has("missing") => "404 Not Found".into(),
        _ if header("referer: ").is_some() => "403 Forbidden".into(),
        _ if has("elsewhere") => "302 Found\r\nlocation: /plain".into(),
        _ if has("busy") && count == 0 => "429 Too Many Requests\r\nretry-after: 1".into(),
        _ if has("moved") => format!("302 Found\r\nlocation: http://{}/", header("host: ").unwrap()),
        _ if header("if-match: ").is_some_and(|wanted| wanted != etag && !has("blank")) => {
            "412 Precondition Failed".into()
        }
        _ if from > 0 => format!("206 Partial Content\r\ncontent-range: bytes {from}-{}/{whole}", to - 1),
        _ => "200 OK".to_owned(),
    };
    let etag = if has("tagged") { format!("etag: {etag}\r\n") } else { String::new() };
    let etag = if has("blank") { "etag: \"\"\r\n".into() } else { etag };
    let is_cut = has("cut") || has("breaking") && count.is_multiple_of(2) || has("stingy") && count == 0;
    let sent = if status.contains("content-encoding") { &[0; LEN] } else { &body[..] };
    let sent = &sent[from..if is_cut { from.max(LEN * 6 / 10) } else { to }];
    write!(stream, "HTTP/1.1 {status}\r\n{etag}connection: close\r\n")?;
    if has("chunked-first") && count == 0 || has("chunked-later") && count > 0 {
        write!(stream, "transfer-encoding: chunked\r\n\r\n{:x}\r\n", sent.len())?;
        stream.write_all(&[sent, if is_cut { b"" } else { b"\r\n0\r\n\r\n" }].concat())?;
    } else {
        write!(stream, "content-length: {}\r\n\r\n", to - from)?;
        stream.write_all(sent)?;
    }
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
fn an_empty_etag_vouches_for_nothing() {
    with_server(true, |server| {
        assert_fails(Engine::detached().read("read", &[&format!("{server}/breaking-changing-blank")]), "has changed");
    });
}

#[test]
fn a_part_is_not_taken_for_the_whole_whatever_its_status() {
    with_server(true, |server| {
        let read = |path: &str| Engine::detached().read("read", &[&format!("{server}/{path}")]);
        for framing in ["sized", "chunked-later"] {
            assert!(bytes_of(&read(&format!("{framing}-spanned")).unwrap()) == random(0, LEN));
            for path in ["first-part", "last-part", "spanned-vague"] {
                assert_fails(read(&format!("{framing}-{path}")), "`Content-Range`");
            }
            assert_fails(read(&format!("{framing}-overstated")), "can't read");
        }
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

/// Reads the whole content at `path` as a root does, this many times, which must take at least `time_min`.
fn assert_whole(path: &str, times: usize, time_min: Duration) {
    with_server(true, |server| {
        let (base, began) = (tempfile::tempdir().unwrap(), Instant::now());
        let root = Engine::create(base.path());
        for _ in 0..times {
            assert!(bytes_of(&root.read("read", &[&format!("{server}/{path}")]).unwrap()) == random(0, LEN));
        }
        assert!(began.elapsed() >= time_min);
    });
}

#[test]
fn a_busy_server_gets_the_pause_that_it_asks_for() {
    assert_whole("busy", 1, Duration::from_secs(1));
}

#[test]
fn an_outage_is_not_given_up_after_a_few_quick_tries() {
    assert_whole("deployed", 1, Duration::ZERO);
}

#[test]
fn a_pause_may_be_asked_for_by_its_end() {
    assert_whole("closed", 1, Duration::from_secs(2));
}

#[test]
fn a_server_is_told_not_to_compress() {
    assert_whole("packed", 1, Duration::ZERO);
}

#[test]
fn a_range_that_stops_short_is_not_the_end() {
    assert_whole("stingy-tagged-chunked-first", 1, Duration::ZERO);
}

#[test]
fn a_range_of_an_unknown_whole_is_not_used() {
    assert_whole("stingy-vague-tagged-chunked-first", 1, Duration::ZERO);
}

#[test]
fn a_range_that_starts_elsewhere_is_not_used() {
    assert_whole("stingy-early-tagged", 1, Duration::ZERO);
}

#[test]
fn a_length_that_is_given_only_later_is_no_change() {
    assert_whole("breaking-chunked-first", 2, Duration::ZERO);
}

#[test]
fn a_length_that_is_given_only_at_first_is_no_change() {
    assert_whole("tagged-chunked-later", 2, Duration::ZERO);
}

#[test]
fn a_transfer_coding_is_not_taken_for_the_content() {
    with_server(true, |server| {
        assert_fails(Engine::detached().read("read", &[&format!("{server}/coded")]), "transfer coding");
    });
}
