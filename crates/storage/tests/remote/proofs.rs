//! What a root must find before it takes a run, or its outputs, for its own.

use crate::harness::*;
use crate::seaweed::{get, keys, put, with_bucket};
use offshoot_storage::Ownership;
use std::fs;
use std::path::Path;
use std::time::Duration;
use tempfile::tempdir;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_root_whose_state_has_been_cleared_away_acknowledges_nothing() {
    with_bucket(|| {
        let (base, url) = (tempdir().unwrap(), Path::new("s3://test/cleared"));
        let old = Engine::create_at(url, base.path());
        (0..5).for_each(|_| old.store.append(b"old", true).unwrap());
        keys("cleared").iter().for_each(|key| offshoot_s3::notes::remove(&format!("s3://test/{key}")).unwrap());
        Engine::create_at(url, base.path()).store.append(b"new", true).unwrap();
        assert_eq!(old.store.ownership(Duration::from_secs(600)), Ownership::Replaced);
        assert_fails(old.save("write", 1, "s3://test/stale", &data(b"old")), "its state has been removed");
        assert_eq!(get("stale"), None);
        assert_eq!(Engine::resume_at(url).unwrap().1.records, [b"new"]);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_run_is_resumed_without_outputs_that_were_taken_but_not_without_their_disk() {
    with_bucket(|| {
        for (sink, pieces) in [("write", data(b"x")), ("append", data(b"x")), ("write_files", file("a", b"x"))] {
            let (base, url) = (tempdir().unwrap(), format!("s3://test/landmark-{sink}"));
            let root = Engine::create_at(url.as_ref(), base.path());
            root.save(sink, 1, "out/it", &pieces).and_then(|()| root.store.finish(false)).unwrap();
            fs::remove_dir_all(base.path().join("out")).unwrap();
            Engine::resume_at(url.as_ref()).unwrap().0.store.finish(false).unwrap();
            fs::remove_dir_all(&base).and_then(|()| fs::create_dir(&base)).unwrap();
            let refusal = Engine::resume_at(url.as_ref()).map(drop).unwrap_err().to_string();
            let old = base.path().join(if sink == "write_files" { "out/it/a" } else { "out/it" });
            fs::create_dir_all(old.parent().unwrap()).and_then(|()| fs::write(&old, "last night's")).unwrap();
            assert!(Engine::resume_at(url.as_ref()).is_err(), "{sink}");
            fs::remove_file(old).unwrap();
            fs::create_dir_all(refusal.split_once("make the folder `").unwrap().1.trim_end_matches('`')).unwrap();
            Engine::resume_at(url.as_ref()).unwrap();
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn the_copy_of_a_replaced_object_is_in_the_runs_state() {
    with_bucket(|| {
        for (args, in_bucket) in
            [(&["s3://test/plain"][..], false), (&["s3://test/retained", "5"], false), (&["s3://test/mirrored"], true)]
        {
            let (base, site) = (tempdir().unwrap(), &args[0]["s3://test/".len()..]);
            put(&format!("{site}/private/pay"), b"old");
            let state = if in_bucket { "s3://test/keeper".into() } else { base.path().join("state") };
            let root = Engine::create_at(&state, base.path());
            let mut sink = root.start("write_files", 1, args, None).unwrap();
            sink.feed(&file("private/pay", b"new")).and_then(|()| root.commit(&sink.end()?)).unwrap();
            assert_eq!(keys(site), [format!("{site}/private/pay")]);
            let clash = format!("{:?}", root.read("read", &[&format!("{}/private/pay", args[0])]));
            let Some((_, copy)) = clash.split_once("is kept as `") else {
                // A retained path is claimed by nobody.
                assert!(files_below(&state).iter().any(|path| fs::read(path).unwrap() == b"old") && args.len() == 2);
                continue;
            };
            let copy = copy.split('`').next().unwrap();
            let read = || copy.strip_prefix("s3://test/").map_or_else(|| fs::read(copy).ok(), get);
            assert!(read().unwrap() == b"old" && copy.starts_with(state.to_str().unwrap()), "{copy}");
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_replaced_object_is_copied_only_if_a_source_could_name_it_and_only_until_success() {
    with_bucket(|| {
        for (source, copies) in [("s3://test/other/", 0), ("s3://test/named/", 1)] {
            let (base, state) = (tempdir().unwrap(), format!("state-{copies}"));
            put("named/it", b"old");
            let root = Engine::create_at(format!("s3://test/{state}").as_ref(), base.path());
            root.store.set_source_starts(vec![source.into()]);
            root.save("write", 1, "s3://test/named/it", &data(b"new")).unwrap();
            let count = || keys(&format!("{state}/.offshoot")).iter().filter(|key| get(key).unwrap() == b"old").count();
            assert_eq!(count(), copies);
            root.store.finish(true).unwrap();
            assert_eq!((count(), keys("named").len()), (0, 1));
        }
    });
}
