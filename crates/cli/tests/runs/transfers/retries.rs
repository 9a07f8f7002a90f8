//! Web servers that are busy for a while.

use super::{head, header, reply, serve};
use crate::support::*;
use std::io::Write;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

#[test]
fn a_redirected_download_keeps_its_ranges_after_a_failed_try() {
    const LEN: usize = 3 * MIB;
    let asks = AtomicUsize::new(0);
    let server = serve(move |_, request, socket| {
        let from = header(request, "range").map(|range| range["bytes=".len()..range.len() - 1].parse().unwrap());
        let status = match from {
            _ if request.contains("/latest") => return reply(socket, "302 Found\r\nlocation: /blob", b""),
            _ if asks.fetch_add(1, SeqCst) == 1 => return reply(socket, "503 Busy", b""),
            Some(from) => format!("206 Part\r\ncontent-range: bytes {from}-{}/{LEN}", LEN - 1),
            None => "200 OK".into(),
        };
        // No connection lasts for the whole file.
        let rest = &noise(LEN, 1)[from.unwrap_or(0)..];
        socket
            .write_all(&[&head(&format!("{status}\r\netag: \"1\""), rest.len()), &rest[..rest.len().min(MIB)]].concat())
    });
    let folder = Folder::new();
    folder.start_body(&format!(r#"read("{server}/latest") | write("out")"#), "").succeeds();
    assert_same(&folder.read("out"), &noise(LEN, 1));
}

#[test]
fn a_try_waits_for_as_long_as_the_server_asks() {
    let first = OnceLock::new();
    let server = serve(move |_, _, socket| match first.get_or_init(Instant::now).elapsed().as_secs() {
        ..10 => reply(socket, "429 Slow Down\r\nretry-after: 10", b""),
        _ => reply(socket, "200 OK", b"data"),
    });
    let body =
        format!(r#"let got = try {{ read("{server}/a") | text() }}; (got.value ?? "missing") | bytes() | stdout()"#);
    assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "data");
}

#[test]
fn a_silent_server_does_not_hold_up_a_resume_that_is_stopped() {
    let asks = std::sync::Arc::new(AtomicUsize::new(0));
    let counted = asks.clone();
    let server = serve(move |count, _, socket| {
        counted.fetch_add(1, SeqCst);
        if count == 0 {
            reply(socket, "200 OK", b"data")
        } else {
            std::io::copy(socket, &mut std::io::sink()).map(drop)
        }
    });
    let folder = Folder::new();
    let body = format!(r#"sh("exit 1", after: [read("{server}/a") | write("out")])"#);
    let state = folder.start_body(&body, "").ends("failed").state;
    let mut run = folder.resume(&state, "");
    run.until("it has asked again", |_| asks.load(SeqCst) == 2);
    folder.signal(run.pid(), processes::Signal::TERM);
    run.ends("cancelled");
    assert_eq!(asks.load(SeqCst), 2);
}

#[test]
fn a_signal_cancels_a_root_that_waits_to_open_its_state() {
    for words in ["resume s3://test/state", "run p.flow --state s3://test/state"] {
        let (asked, asks) = std::sync::mpsc::channel();
        let server = serve(move |_, _, socket| {
            _ = asked.send(());
            std::io::copy(socket, &mut std::io::sink()).map(drop)
        });
        let folder = Folder::new();
        folder.write("p.flow", "treatment main() {}");
        let mut command = folder.command(&crate::places::binary());
        command.envs([("AWS_ENDPOINT_URL", &*server), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")]);
        let root = command.args(words.split(' ')).stderr(std::process::Stdio::piped()).spawn().unwrap();
        wait_until("it asks the store", || asks.try_recv().is_ok());
        folder.signal(root.id(), processes::Signal::TERM);
        let output = root.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(130), "{output:?}");
    }
}
