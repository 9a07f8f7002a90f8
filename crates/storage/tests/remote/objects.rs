//! Sources and sinks on object storage. They run on an engine without a state folder, and a root commits for them.

use crate::harness::*;
use crate::seaweed::{block_on, client, get, keys, put, with_bucket};
use object_store::multipart::MultipartStore;
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_storage::outputs;
use offshoot_treatment::{Input, Want};
use std::fs;
use tempfile::tempdir;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_object_appears_when_the_root_acknowledges_one_attempt() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let root = Engine::create(base.path());
        let (engine, url) = (root.child(), "s3://test/one/é a+b%20#?.bin");
        let (content, other) = (random(1, 21 << 20), random(2, 21 << 20));
        put("one/é a+b%20#?.bin", b"from before the run");
        let mut zombie = engine.start("write", 1, &[url], None).unwrap();
        zombie.feed(&data(&other[..9 << 20])).unwrap();
        assert_eq!(zombie.0.save(), None);
        let complete = engine.stage("write", 1, url, &data(&content)).unwrap();
        zombie.feed(&data(&other[9 << 20..])).unwrap();
        let overtaken = zombie.end().unwrap();
        assert_eq!(get("one/é a+b%20#?.bin").unwrap(), b"from before the run");
        root.commit(&complete).unwrap();
        root.commit(&complete).unwrap();
        assert_fails(root.commit(&overtaken), "Diverged");
        assert_fails(root.commit(&engine.stage("write", 2, url, &[]).unwrap()), "twice");
        assert!(get("one/é a+b%20#?.bin").unwrap() == content);
        assert_eq!(engine.start("write", 1, &[url], Some(&complete)).unwrap().drain(), Ok(count(21 << 20)));
        assert!(outputs(&base.path().join("state")).unwrap()[0].complete);

        root.commit(&engine.stage("write", 3, "s3://test/one/empty", &[]).unwrap()).unwrap();
        let engine = Engine::detached();
        assert_eq!(engine.read("read", &["s3://test/one/empty"]), Ok(Vec::new()));
        assert!(bytes_of(&engine.read("read", &[url]).unwrap()) == content);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_tree_is_acknowledged_in_parts_and_read_back() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let root = Engine::create(base.path());
        let engine = root.child();
        let size = |index| if index == 7 { 11 << 20 } else { index as usize };
        let files: Vec<_> =
            (0..60).map(|index| file(&format!("{}/{index:02}", index / 25), &random(index, size(index)))).collect();
        let mut sink = engine.start("write_files", 1, &["s3://test/tree/"], None).unwrap();
        sink.feed(&files[0]).unwrap();
        let acknowledged = sink.state();
        root.commit(&acknowledged).unwrap();
        sink.feed(&file("retracted", b"x")).unwrap();
        assert_fails(sink.feed(&entry(b"link", FileKind::Symlink, 0o777, b"x")), "Use `tar`");
        let mut sink = engine.start("write_files", 1, &["s3://test/tree/"], Some(&acknowledged)).unwrap();
        sink.feed(&files[1..].concat()).unwrap();
        let complete = sink.end().unwrap();
        assert!(complete.len() < 2500);
        let engine = Engine::detached();
        assert_eq!(engine.read("read_files", &["s3://test/tree/**"]), Ok(files[0].clone()));
        root.commit(&complete).unwrap();
        assert_eq!(keys("tree").len(), 60);

        let args = ["s3://test/tree/*/*", "s3://test/tree/2", "0/1?"];
        let expected = joined([&files[..10], &files[20..50]].concat().concat());
        let (mut source, mut pieces) = (engine.start("read_files", 2, &args, None).unwrap(), Vec::new());
        while source.0.wants() == Want::Room {
            pieces.extend(source.step(Input::Room, if pieces.len() < 40 { 1 << 20 } else { 3000 }).unwrap());
            source = if source.0.wants() == Want::Room {
                engine.start("read_files", 2, &args, Some(&source.state())).unwrap()
            } else {
                source
            };
        }
        assert!(joined(pieces) == expected);
        assert_fails(engine.read("read_files", &["s3://test/no tree/*"]), "no such");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn files_are_listed_in_the_order_of_their_bytes() {
    with_bucket(|| {
        let names = ["a-1", "a.txt", "a/b", "a/c.d", "a/c/e", "a0"];
        names.iter().for_each(|name| put(&format!("order/{name}"), b"x"));
        let expected = names.map(|name| file(name, b"x")).concat();
        assert_eq!(Engine::detached().read("read_files", &["s3://test/order/**"]), Ok(expected));
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_replaced_object_is_noticed() {
    with_bucket(|| {
        let engine = Engine::detached();
        assert_fails(engine.read("read", &["s3://test/changing/it"]), "no such object");
        for (name, url) in [("read", "s3://test/changing/it"), ("read_files", "s3://test/changing/*")] {
            let content = random(1, 30 << 20);
            put("changing/it", &content);
            let mut source = engine.start(name, 1, &[url], None).unwrap();
            let start = bytes_of(&source.step(Input::Room, 5000).unwrap());
            let state = source.state();
            let rest = bytes_of(&engine.start(name, 1, &[url], Some(&state)).unwrap().drain().unwrap());
            assert!([start, rest].concat() == content);
            put("changing/it", &random(2, 30 << 20));
            assert_fails(source.drain(), "changing/it` has changed");
            assert_fails(engine.start(name, 1, &[url], Some(&state)), "it` has changed");
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_resumed_root_finishes_its_commit_and_replaces_nothing_that_the_run_published() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let (state, backup) = (base.path().join("state"), base.path().join("backup"));
        let save = |root: &Engine, content: &[u8]| root.save("write", 1, "s3://test/resumed", &data(content));
        save(&Engine::create_at(&base.path().join("earlier"), base.path()), b"an earlier run").unwrap();
        drop(Engine::create(base.path()));
        copy_folder(&state, &backup);
        save(&Engine::resume(base.path()).0, b"first").unwrap();

        let journal = fs::read(state.join("journal")).unwrap();
        fs::write(state.join("journal"), &journal[..journal.len() - 1]).unwrap();
        let (root, _) = Engine::resume(base.path());
        assert_eq!(root.events.lock().unwrap().len(), 1, "it didn't publish again");

        let (restored, _) = Engine::resume_at(&backup).unwrap();
        assert_fails(save(&restored, b"other"), "Diverged");
        save(&restored, b"first").unwrap();
        assert_eq!(get("resumed").unwrap(), b"first");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_aborted_upload_fails_its_commit_before_the_journal_has_it() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let state = Engine::detached().stage("write", 1, "s3://test/aborted", &data(b"x")).unwrap();
        // In the state, the upload's id follows its key, after a byte of length.
        let at = state.windows(8).position(|window| window == b"\x07aborted").unwrap() + 8;
        let id = String::from_utf8(state[at + 1..][..state[at].into()].to_vec()).unwrap();
        block_on(client().abort_multipart(&"aborted".into(), &id)).unwrap();
        assert_fails(Engine::create(base.path()).commit(&state), "expired or been aborted");
        assert!(Engine::resume(base.path()).1.records.is_empty());
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn parts_that_memory_cannot_hold_are_sent_from_files() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let mut root = Engine::create(base.path());
        root.value_bytes_max = 4 << 20;
        for (place, length) in [(1, 0), (2, 10 << 20), (3, 33_333_333)] {
            let (key, content) = (format!("files/é +{place}"), random(place, length));
            root.save("write", place, &format!("s3://test/{key}"), &data(&content)).unwrap();
            assert!(get(&key).unwrap() == content);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_glob_finds_the_same_in_a_bucket_as_on_a_disk() {
    let names = ["a-1", "a.txt", "a/b", "a/b.txt", "a/c/e.txt", "a[1]/b", "a0/b", "a0/c/e", "b*/x", "é/b", "é x+.txt"];
    let parts = ["*", "**", "a", "a*", "a?", "[ab]*", "b", "c", "*.txt", "é*", "b\\*", "."];
    with_bucket(|| {
        let base = tempdir().unwrap();
        for name in names {
            let path = base.path().join("same").join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, name).unwrap();
            put(&format!("same/{name}"), name.as_bytes());
        }
        let (root, mut random, mut found) = (Engine::create(base.path()), fastrand::Rng::with_seed(1), 0);
        for _ in 0..200 {
            let glob: String =
                (0..random.usize(1..4)).map(|_| format!("/{}", parts[random.usize(..parts.len())])).collect();
            let glob = if random.u8(..10) == 0 { format!("/a[1]{}", ["", &glob][random.usize(..2)]) } else { glob };
            let [local, remote] = ["same", "s3://test/same"].map(|top| {
                let files = root.read("read_files", &[&format!("{top}{glob}")]);
                let path =
                    |piece| if let Piece::FileStart(it) = piece { Some(FileHeader::decode(&it).path) } else { None };
                files.into_iter().flatten().filter_map(path).collect::<Vec<_>>()
            });
            assert_eq!(remote, local, "{glob}");
            found += usize::from(!local.is_empty());
        }
        assert!(found > 50);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_upload_that_sheds_its_parts_gives_the_same_object() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        let (root, content) = (Engine::create(base.path()), random(3, 19 << 20));
        let mut sink = root.child().start("write", 1, &["s3://test/shed.bin"], None).unwrap();
        for part in content.chunks(3 << 20) {
            sink.feed(&data(part)).unwrap();
            sink.0.shed(base.path()).unwrap();
            assert_eq!(sink.0.memory(0).sheddable, 0);
        }
        root.commit(&sink.end().unwrap()).unwrap();
        assert!(get("shed.bin").unwrap() == content);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_glob_finds_what_is_in_a_folder_that_seaweedfs_hides_if_it_names_that() {
    with_bucket(|| {
        for folder in ["hiding/.uploads", "hiding/lib.versions"] {
            let names = Vec::from_iter((0..1100).map(|n| format!("{n:04}")).chain(["sub/a".into()]));
            names.iter().for_each(|name| put(&format!("{folder}/{name}"), b"x"));
            put("hiding/z", b"x");
            for (glob, count) in [("**", 1101), ("*", 1100), ("*/a", 1)] {
                let pieces = Engine::detached().read("read_files", &[&format!("s3://test/{folder}/{glob}")]);
                assert_eq!(bytes_of(&pieces.unwrap()).len(), count, "{folder}/{glob}");
            }
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_key_that_seaweedfs_would_turn_into_another_is_refused() {
    with_bucket(|| {
        let base = tempdir().unwrap();
        put("slashes/a/b", b"kept");
        let saved = Engine::create(base.path()).save("write_files", 1, "s3://test/slashes", &file("a\\b", b"new"));
        assert_fails(saved, "SeaweedFS would turn");
        assert_eq!(get("slashes/a/b").unwrap(), b"kept");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_key_that_would_hide_an_object_on_seaweedfs_is_refused() {
    with_bucket(|| {
        let (first, second) = (tempdir().unwrap(), tempdir().unwrap());
        let (same, later) = (Engine::create(first.path()), Engine::create(second.path()));
        same.save("write", 1, "s3://test/clash/docs", &data(b"page")).unwrap();
        later.save("write", 1, "s3://test/clash/other/more", &data(b"more")).unwrap();
        for root in [same, later] {
            let saved = root.save("write", 2, "s3://test/clash/docs/sub/more", &data(b"more"));
            assert_fails(saved, "both an object and a folder");
        }
        assert_eq!(bytes_of(&Engine::detached().read("read_files", &["s3://test/clash/**"]).unwrap()), b"pagemore");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_key_in_a_folder_that_seaweedfs_hides_is_refused() {
    with_bucket(|| {
        let save = |name| {
            let base = tempdir().unwrap();
            Engine::create(base.path()).save("write_files", 1, "s3://test/unlisted", &file(name, b"x"))
        };
        assert_fails(save(".uploads/a"), "out of its listings");
        assert_fails(save("lib.versions/sub/a"), "out of its listings");
        ["uploads/a", "lib.version/a", "file.versions", "sub/.uploads"]
            .into_iter()
            .for_each(|name| save(name).unwrap());
        assert_eq!(bytes_of(&Engine::detached().read("read_files", &["s3://test/unlisted/**"]).unwrap()), b"xxxx");
    });
}
