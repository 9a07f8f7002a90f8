//! Completing uploads at a store that loses them, repeats their parts, or takes its time.

use crate::harness::*;
use crate::scripted::{Reply, error, reply, stamped, upload_begins, with_script};
use offshoot_storage::outputs;
use tempfile::tempdir;

const COMPLETED: &str = "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";

fn parts(listed: &[(u32, &str)]) -> Option<Reply> {
    let part =
        |(number, etag): &(u32, &str)| format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>");
    reply(200, format!("<ListPartsResult>{}</ListPartsResult>", listed.iter().map(part).collect::<String>()))
}

fn save(content: &[u8]) {
    assert_eq!(Engine::create(tempdir().unwrap().path()).save("write", 1, "s3://test/a", &data(content)), Ok(()));
}

#[test]
fn a_part_that_is_listed_twice_does_not_hide_the_rest() {
    let answer = |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => upload_begins(),
        "POST" => reply(200, COMPLETED),
        "GET" => parts(&[(1, "1"), (1, "1"), (2, "1")]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || save(&vec![0; 9 << 20]));
}

#[test]
fn a_part_whose_earlier_try_landed_last_is_completed_with_that_ones_etag() {
    let answer = |request: &str, body: Vec<u8>| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => upload_begins(),
        "POST" if String::from_utf8(body).ok()?.contains("late") => reply(200, COMPLETED),
        "POST" => error(400, "InvalidPart"),
        "GET" => parts(&[(1, "late")]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || save(b"a"));
}

#[test]
fn a_completion_that_is_still_at_work_when_it_is_sent_again_is_waited_for() {
    let (mut stamp, mut completions, mut looks) = (String::new(), 0, 0);
    let answer = move |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => {
            stamp = request.lines().find(|line| line.starts_with("x-amz-meta-offshoot-upload"))?.into();
            upload_begins()
        }
        "POST" => {
            completions += 1;
            if completions == 1 { error(504, "GatewayTimeout") } else { error(404, "NoSuchUpload") }
        }
        "GET" => parts(&[(1, "1")]),
        "HEAD" => {
            looks += completions.min(1);
            if looks > 2 { stamped(&stamp) } else { reply(404, "") }
        }
        _ => reply(200, ""),
    };
    with_script(answer, || save(b"a"));
}

#[test]
fn a_commit_whose_upload_is_lost_before_its_completion_is_revoked() {
    // The first completion is refused, and the store then drops that upload.
    let (mut begun, mut is_refused) = (0, false);
    let answer = move |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => {
            begun += 1;
            upload_begins()
        }
        "POST" if !std::mem::replace(&mut is_refused, true) => error(403, "AccessDenied"),
        "POST" | "GET" if is_refused && begun == 1 => error(404, "NoSuchUpload"),
        "POST" => reply(200, COMPLETED),
        "GET" => parts(&[(1, "1")]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let (base, stage) = (tempdir().unwrap(), |engine: &Engine| {
            [(1, "s3://test/a"), (2, "local")]
                .map(|(place, path)| engine.stage("write", place, path, &data(b"a")).unwrap())
        });
        let (engine, state) = (Engine::create(base.path()), base.path().join("state"));
        engine.store.append(b"before", false).unwrap();
        let acks = stage(&engine);
        assert_fails(engine.store.commit(b"lost", &[&acks[0], &acks[1]]), "AccessDenied");
        drop(engine);
        assert!(outputs(&state).unwrap().iter().all(|output| output.acknowledged_bytes == 0 && !output.complete));
        assert!(!base.path().join("local").exists());

        let (engine, recovered) = Engine::resume(base.path());
        assert_eq!(recovered.records, [b"before"]);
        let acks = stage(&engine);
        engine.store.commit(b"again", &[&acks[0], &acks[1]]).unwrap();
        drop(engine);
        assert_eq!(Engine::resume(base.path()).1.records, [&b"before"[..], b"again"]);
        assert_eq!(outputs(&state).unwrap().iter().filter(|output| output.complete).count(), 2);
    });
}

/// Gives the engine's records after an object has turned up that the last root had given up on.
fn records_after_a_slow_completion(meanwhile: impl FnOnce(&Engine), check: impl FnOnce(Vec<Vec<u8>>)) {
    // The first completion is answered with an error, and takes effect at a look at `later`.
    let (mut stamps, mut is_completing, mut is_there) = (Vec::<String>::new(), false, false);
    let answer = move |request: &str, _| match request.split(' ').next()? {
        _ if request.contains("/later") => {
            is_there = true;
            reply(404, "")
        }
        "POST" if request.contains("?uploads") => {
            stamps.push(request.lines().find(|line| line.starts_with("x-amz-meta-offshoot-upload"))?.into());
            upload_begins()
        }
        "POST" if !std::mem::replace(&mut is_completing, true) => error(403, "AccessDenied"),
        "GET" if is_completing && (stamps.len() == 1 || is_there) => error(404, "NoSuchUpload"),
        "GET" => parts(&[(1, "1")]),
        "HEAD" if is_there => stamped(&stamps[0]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        engine.store.append(b"before", false).unwrap();
        assert_fails(engine.save("write", 1, "s3://test/a", &data(b"first")), "AccessDenied");
        drop(engine);
        let (engine, _) = Engine::resume(base.path());
        engine.store.append(b"progress", false).unwrap();
        meanwhile(&engine);
        engine.stage("write", 1, "s3://test/a", &data(b"other")).unwrap();
        assert!(engine.read("read", &["s3://test/later"]).is_err());
        drop(engine);
        let records = Engine::resume(base.path()).1.records;
        assert_eq!(Engine::resume(base.path()).1.records, records);
        let is_saved =
            outputs(&base.path().join("state")).unwrap().iter().any(|it| it.complete && it.path.ends_with("/a"));
        assert_eq!(is_saved, records[1] == b"commit");
        check(records);
    });
}

#[test]
fn a_revoked_commit_is_taken_up_again_when_its_object_turns_up() {
    records_after_a_slow_completion(|_| {}, |records| assert_eq!(records, [b"before", b"commit"]));
}

#[test]
fn a_revoked_commit_stays_so_once_another_output_has_been_acknowledged() {
    let save_another = |engine: &Engine| engine.save("write", 2, "local", &data(b"other")).unwrap();
    records_after_a_slow_completion(save_another, |records| {
        assert_eq!(records, [&b"before"[..], b"progress", b"commit"])
    });
}

#[test]
fn a_sink_finds_a_lost_upload_itself_however_soon_it_ends() {
    let answer = |request: &str, _| match request.split(' ').next()? {
        "POST" => upload_begins(),
        "GET" => error(404, "NoSuchUpload"),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        assert_fails(
            Engine::create(tempdir().unwrap().path()).stage("write", 1, "s3://test/a", &data(b"a")),
            "StaleState",
        );
    });
}

#[test]
fn an_object_of_a_revoked_commit_must_be_given_again_before_a_success() {
    // The second completion is refused, and the store then drops that upload.
    let mut completions = 0;
    let answer = move |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => upload_begins(),
        "POST" => {
            completions += 1;
            if completions == 2 { error(403, "AccessDenied") } else { reply(200, COMPLETED) }
        }
        "GET" if completions == 2 && !request.contains("/again") => error(404, "NoSuchUpload"),
        "GET" => parts(&[(1, "1")]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let stage = |(place, path)| engine.stage("write", place, path, &data(b"a")).unwrap();
        let acks = [(1, "s3://test/a"), (2, "s3://test/b")].map(stage);
        assert_fails(engine.store.commit(b"lost", &[&acks[0], &acks[1]]), "AccessDenied");
        drop(engine);

        let (engine, _) = Engine::resume(base.path());
        engine.save("write", 3, "s3://test/again", &data(b"a")).unwrap();
        assert_fails(engine.store.check_outputs(), "of two attempts");
        engine.save("write", 1, "s3://test/a", &data(b"a")).unwrap();
        engine.save("write", 2, "s3://test/b", &data(b"a")).unwrap();
        assert_eq!(engine.store.check_outputs(), Ok(()));
    });
}

#[test]
fn a_resume_is_refused_once_another_run_has_replaced_an_object_of_a_revoked_commit() {
    // The second completion is refused, and the store then drops that upload. A look at `rival` stands for the other run.
    let (mut completions, mut has_rival) = (0, false);
    let answer = move |request: &str, _| match request.split(' ').next()? {
        _ if request.contains("/rival") => {
            has_rival = true;
            reply(404, "")
        }
        "POST" if request.contains("?uploads") => upload_begins(),
        "POST" => {
            completions += 1;
            if completions == 2 { error(403, "AccessDenied") } else { reply(200, COMPLETED) }
        }
        "GET" if completions == 2 => error(404, "NoSuchUpload"),
        "GET" => parts(&[(1, "1")]),
        "HEAD" if has_rival => stamped("x-amz-meta-offshoot-upload: run.0000000000000007.1"),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let base = tempdir().unwrap();
        let engine = Engine::create(base.path());
        let stage = |(place, path)| engine.stage("write", place, path, &data(b"a")).unwrap();
        let acks = [(1, "s3://test/a"), (2, "s3://test/b")].map(stage);
        assert_fails(engine.store.commit(b"lost", &[&acks[0], &acks[1]]), "AccessDenied");
        drop(engine);
        let (engine, _) = Engine::resume(base.path());
        assert!(engine.read("read", &["s3://test/rival"]).is_err());
        drop(engine);
        assert_fails(Engine::resume_at(&base.path().join("state")).map(drop), "another run has replaced");
    });
}

#[test]
fn a_file_that_has_no_end_is_never_completed() {
    let answer = |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("?uploads") => upload_begins(),
        "POST" => reply(200, COMPLETED),
        "GET" => parts(&[(1, "1")]),
        "HEAD" => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let (base, whole) = (tempdir().unwrap(), file("a", b"half"));
        let engine = Engine::create(base.path());
        for torn in [whole[..2].to_vec(), [&whole[..2], &file("b", b"")].concat(), whole[2..].to_vec()] {
            assert_fails(engine.save("write_files", 1, "s3://test/out", &torn), "out of order");
        }
    });
}
