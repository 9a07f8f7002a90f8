//! `publish` and `retain` in a bucket.

use crate::harness::rolling::*;
use crate::harness::*;
use crate::seaweed::{get, keys, put, with_bucket, with_bucket_behind};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;
use tempfile::tempdir;

struct Prefix(String);

impl Place for Prefix {
    fn url(&self) -> String {
        format!("s3://test/{}", self.0)
    }

    fn get(&self, name: &str) -> Option<String> {
        get(&format!("{}/{name}", self.0)).map(|content| String::from_utf8(content).unwrap())
    }

    fn put(&self, name: &str, content: &str) {
        put(&format!("{}/{name}", self.0), content.as_bytes());
    }

    fn names(&self) -> Vec<String> {
        let names = keys(&self.0).into_iter().map(|key| key[self.0.len() + 1..].to_owned());
        names.filter(|name| !name.starts_with('.')).collect()
    }
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_bucket_keeps_the_promises_of_rolling_sinks() {
    with_bucket(|| {
        for (number, promise) in PROMISES.iter().enumerate() {
            promise(tempdir().unwrap().path(), &Prefix(format!("rolling-{number}")));
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_retained_object_is_not_also_a_folder_of_the_same_commit() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let (root, place) = (Engine::create(base.path()), Prefix("hiding".into()));
        let pieces = [file("a", b"object"), file("a/b", b"below")].concat();
        assert_fails(show(&root, &mut retaining(&root, &place, "2", None), &pieces), "twice");
    });
}

/// Relays to `server`. If the file `hold` is in `gate`, the first request that has its text renames it to `held`, and
/// waits until that has gone.
fn start_relay(server: &str, gate: &Path) -> String {
    let (listener, server, gate) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.to_owned(), gate.to_owned());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = move |mut client: TcpStream| {
        let mut server = TcpStream::connect(server.trim_start_matches("http://"))?;
        let (mut answers, mut back, gate) = (server.try_clone()?, client.try_clone()?, gate.clone());
        std::thread::spawn(move || (std::io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
        std::thread::spawn(move || {
            let mut buffer = [0; 8192];
            while let Ok(length @ 1..) = client.read(&mut buffer) {
                let is_meant = |text: String| String::from_utf8_lossy(&buffer[..length]).contains(&text);
                if std::fs::read_to_string(gate.join("hold")).is_ok_and(is_meant) {
                    std::fs::rename(gate.join("hold"), gate.join("held")).unwrap();
                    wait_while(|| gate.join("held").exists());
                }
                _ = server.write_all(&buffer[..length]);
            }
        });
        std::io::Result::Ok(())
    };
    std::thread::spawn(move || listener.incoming().flatten().try_for_each(relay));
    url
}

fn wait_while(holds: impl Fn() -> bool) {
    while holds() {
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// The test gets the relay's gate.
fn with_gated_bucket(test: impl FnOnce(&Path)) {
    let gate = std::sync::LazyLock::new(|| tempdir().unwrap());
    let set_up = |server: &str| {
        vec![("AWS_ENDPOINT_URL", start_relay(server, gate.path())), ("GATE", gate.path().display().to_string())]
    };
    with_bucket_behind(set_up, || test(std::env::var("GATE").unwrap().as_ref()));
}

/// Runs `carry_on` while a commit stands still at a request, and then lets that commit end.
fn while_held_at(gate: &Path, request: &str, commit: impl FnOnce() + Send, carry_on: impl FnOnce() + Send) {
    // The relay must never find it empty, which any request would match.
    std::fs::write(gate.join("next"), request)
        .and_then(|()| std::fs::rename(gate.join("next"), gate.join("hold")))
        .unwrap();
    std::thread::scope(|scope| {
        let paused = scope.spawn(commit);
        wait_while(|| !gate.join("held").exists() && !paused.is_finished());
        let successor = scope.spawn(carry_on).join();
        std::fs::remove_file(gate.join("held")).unwrap();
        successor.unwrap();
    });
}

const REQUESTS: [&str; 4] = [" HTTP", "?uploads", "?partNumber", "?uploadId"];

/// The successor's last version has the bytes, and so the ETag, that the paused root saw.
#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_root_that_stood_still_at_any_request_brings_no_version_back() {
    with_gated_bucket(|gate| {
        for (number, request) in REQUESTS.iter().enumerate() {
            let (base, place) = (tempdir().unwrap(), Prefix(format!("paused-{number}")));
            let state = format!("s3://test/paused-state-{number}");
            let old = Engine::create_at(state.as_ref(), base.path());
            let mut sink = publishing(&old, &place, None);
            show(&old, &mut sink, &version("up")).unwrap();
            sink.feed(&version("down")).unwrap();
            let down = sink.state();
            let carry_on = || {
                let new = Engine::resume_at(state.as_ref()).unwrap().0;
                assert_eq!(place.get("now").unwrap(), "down");
                show(&new, &mut publishing(&new, &place, Some(&down)), &version("up")).unwrap();
            };
            while_held_at(gate, &format!("/now{request}"), || _ = old.commit(&down), carry_on);
            assert_eq!(place.get("now").unwrap(), "up", "at {request}");
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_root_that_stood_still_at_any_request_brings_no_removed_file_back() {
    with_gated_bucket(|gate| {
        for (number, request) in REQUESTS.iter().enumerate() {
            let (base, place) = (tempdir().unwrap(), Prefix(format!("returning-{number}")));
            let state = format!("s3://test/returning-state-{number}");
            let old = Engine::create_at(state.as_ref(), base.path());
            let mut sink = retaining(&old, &place, "1", None);
            sink.feed(&file("first", b"1")).unwrap();
            let first = sink.state();
            let carry_on = || {
                let new = Engine::resume_at(state.as_ref()).unwrap().0;
                show(&new, &mut retaining(&new, &place, "1", Some(&first)), &file("second", b"2")).unwrap();
            };
            while_held_at(gate, &format!("/first{request}"), || _ = old.commit(&first), carry_on);
            assert_eq!(place.names(), ["second"], "at {request}");
        }
    });
}

/// The paused root's commit shows `second`, and removes `first`, whose name then comes again.
#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_name_is_closed_only_while_its_removal_may_be_on_its_way_and_until_the_user_opens_it() {
    with_gated_bucket(|gate| {
        for (number, request) in REQUESTS.iter().map(Some).chain([None]).enumerate() {
            let (base, place) = (tempdir().unwrap(), Prefix(format!("reused-{number}")));
            let (state, first) = (format!("s3://test/reused-state-{number}"), format!("{}/first", place.url()));
            let old = Engine::create_at(state.as_ref(), base.path());
            let mut sink = retaining(&old, &place, "1", None);
            show(&old, &mut sink, &file("first", b"1")).unwrap();
            sink.feed(&file("second", b"2")).unwrap();
            let second = sink.state();
            let carry_on = || {
                let new = Engine::resume_at(state.as_ref()).unwrap().0;
                let shown = show(&new, &mut retaining(&new, &place, "1", Some(&second)), &file("first", b"3"));
                if request.is_some() { shown.unwrap() } else { assert_fails(shown, &format!("--again '{first}'")) }
            };
            let held = request.map_or(format!("DELETE /test/{}/first", place.0), |it| format!("/second{it}"));
            while_held_at(gate, &held, || _ = old.commit(&second), carry_on);
            if request.is_none() {
                assert_fails(Engine::resume_at(state.as_ref()).map(drop), "may still arrive");
                Engine::resume_again(state.as_ref(), &first);
            }
            assert_eq!((place.names(), place.get("first").unwrap()), (vec!["first".into()], "3".into()), "at {held}");
        }
    });
}

/// The paused root waits for another run's lock on the file's name, with its version staged.
#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_root_that_stands_still_at_a_local_file_neither_holds_its_successor_up_nor_puts_it_back() {
    with_bucket(|| {
        let (base, state) = (tempdir().unwrap(), Path::new("s3://test/standing-state"));
        let (old, out) = (Engine::create_at(state, base.path()), base.path().join("out"));
        let start = |root: &Engine, state: Option<&[u8]>| root.start("write_files", 1, &["out", "1"], state).unwrap();
        let mut sink = start(&old, None);
        show(&old, &mut sink, &file("zero", b"0")).unwrap();
        sink.feed(&[file("first", b"1"), file("second", b"2")].concat()).unwrap();
        let staged = sink.state();
        std::fs::write(out.join("first"), "from before").unwrap();
        let name = u16::from_le_bytes(*blake3::hash(b"\x05first").as_bytes().first_chunk().unwrap());
        let rivals = offshoot_os::NameLock::try_take(&out, name, 0).unwrap();
        std::thread::scope(|scope| {
            let paused = scope.spawn(|| old.commit(&staged));
            let is_staged = || staged_files(base.path()).iter().any(|path| path.ends_with("1"));
            wait_while(|| !is_staged() && !paused.is_finished());
            assert!(!paused.is_finished(), "it never stood still");
            // Then the successor has no need of that name.
            std::fs::remove_file(out.join("first")).unwrap();
            let successor = scope.spawn(|| Engine::resume_at(state).map(drop));
            wait_while(|| !out.join("second").exists() && !successor.is_finished());
            drop(rivals);
            // It loses its staged file. Had the successor waited for it, it would have given the lock up first.
            let fault = format!("{:?}", paused.join().unwrap().unwrap_err());
            assert!(!fault.contains("another run has stood still"), "{fault}");
            successor.join().unwrap().unwrap();
        });
        assert_eq!(files_below(&out), [out.join("second")]);
    });
}
