//! A state folder in object storage.

use crate::harness::*;
use crate::scripted::{error, page, reply, with_script};
use crate::seaweed::{get, keys, put, with_bucket};
use offshoot_storage::{Store, outputs};
use std::collections::BTreeMap;
use std::io::{self, Cursor};
use std::path::Path;
use tempfile::tempdir;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn any_machine_resumes_and_the_old_root_is_fenced() {
    with_bucket(|| {
        let (base, url, stored) = (tempdir().unwrap(), Path::new("s3://test/run"), data(&random(1, 5 << 20)));
        assert_fails(Engine::resume_at(url), "holds no run");
        let old = Engine::create_at(url, base.path());
        assert_fails(Store::create(url, b"", base.path(), observer().0), "offshoot resume s3://test/run");
        old.store.set_stdio(Box::new(Cursor::new(b"typed")), Box::new(io::sink()));
        assert_eq!(old.read("stdin", &[]), Ok(data(b"typed")));
        old.save("_store", 1, "key", &stored).unwrap();
        old.save("write", 2, "s3://test/run-out/a", &data(b"a")).unwrap();
        (0..10).for_each(|_| old.store.append(b"early", true).unwrap());
        let objects = keys("run").len();
        old.store.compact([b"snapshot"]).unwrap();
        assert!(keys("run").len() < objects - 8);
        old.store.append(b"late", true).unwrap();
        assert_eq!(outputs(url).unwrap()[0].path, "s3://test/run-out/a");

        let (new, recovered) = Engine::resume_at(url).unwrap();
        assert_eq!((recovered.records, new.store.incarnation()), (vec![b"snapshot".to_vec(), b"late".to_vec()], 2));
        new.store.compact([b"newer"]).unwrap();
        assert_fails(old.save("write", 3, "s3://test/run-out/b", &data(b"zombie")), "taken over");
        assert_fails(old.store.compact([b"zombie"]), "taken over");
        assert_eq!(get("run-out/b"), None);
        assert_eq!(new.read("stdin", &[]), Ok(data(b"typed")));
        assert!(new.read("_stored", &["key"]).unwrap() == joined(stored));
        new.save("write", 3, "s3://test/run-out/b", &data(b"b")).unwrap();
        new.store.finish(true).unwrap();
        assert_eq!(outputs(url).unwrap().iter().filter(|output| output.complete).count(), 2);
        assert!(keys("run").iter().map(|key| get(key).unwrap().len()).sum::<usize>() < 4096);

        let last = keys("run").pop().unwrap();
        put(&last, &[get(&last).unwrap(), vec![0]].concat());
        assert_fails(Engine::resume_at(url), "damaged");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_run_can_start_where_a_root_died_before_its_first_record() {
    with_bucket(|| {
        drop(Engine::create_at("s3://test/whole".as_ref(), ".".as_ref()));
        let fence = keys("whole").remove(0);
        put(&fence.replace("whole", "stillborn"), &get(&fence).unwrap());
        let url = Path::new("s3://test/stillborn");
        assert_eq!(offshoot_storage::recorded_run(url).unwrap(), None);
        Engine::create_at(url, ".".as_ref()).store.append(b"record", true).unwrap();
        assert_eq!(Engine::resume_at(url).unwrap().1.records, [b"record"]);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_glob_passes_over_a_record_but_not_over_objects_that_are_named_like_one() {
    with_bucket(|| {
        let root = Engine::create_at("s3://test/among/state".as_ref(), ".".as_ref());
        root.store.append(b"record", true).unwrap();
        let others = [("a/record/00000000000000000000", &b""[..]), ("b/record/00000000000000000000", b"\x01b")];
        others.iter().for_each(|(path, content)| put(&format!("among/{path}"), content));
        let expected = others.map(|(path, content)| file(path, content)).concat();
        assert_eq!(Engine::detached().read("read_files", &["s3://test/among/**"]), Ok(expected));
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn racing_roots_lose_no_confirmed_record() {
    with_bucket(|| {
        let (base, url) = (tempdir().unwrap(), Path::new("s3://test/race"));
        Engine::create_at(url, base.path()).store.append(b"first", true).unwrap();
        let race = |racer: u8| {
            let round = |round: u8| {
                let Ok((engine, _)) = Engine::resume_at(url) else { return Vec::new() };
                let records = (0..5).map(|index| vec![racer, round, index]);
                records.take_while(|record| engine.store.append(record, true).is_ok()).collect()
            };
            (0..6).flat_map(round).collect::<Vec<_>>()
        };
        let racers = std::thread::scope(|scope| {
            [0, 1, 2].map(|racer| scope.spawn(move || race(racer))).map(|racer| racer.join())
        });
        let mut confirmed: Vec<_> = racers.into_iter().flat_map(Result::unwrap).chain([b"first".to_vec()]).collect();
        let mut records = Engine::resume_at(url).unwrap().1.records;
        [&mut confirmed, &mut records].into_iter().for_each(|list| list.sort());
        assert!(confirmed.len() > 5);
        assert_eq!(records, confirmed);
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_record_has_few_objects_at_any_age_and_can_be_read_meanwhile() {
    with_bucket(|| {
        let (base, url) = (tempdir().unwrap(), Path::new("s3://test/aged"));
        let old = Engine::create_at(url, base.path());
        old.save("write", 1, "s3://test/out-of-aged", &data(b"a")).unwrap();
        let (store, records) = (&old.store, Vec::from_iter((0..400).map(|seed| random(seed, 3000).to_vec())));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| records.iter().for_each(|record| store.append(record, true).unwrap()));
            while !writer.is_finished() {
                assert_eq!(outputs(url).unwrap()[0].path, "s3://test/out-of-aged");
            }
        });
        assert!(keys("aged").len() < 50, "{} objects", keys("aged").len());
        // The first is that of the commit.
        assert!(Engine::resume_at(url).unwrap().1.records[1..] == records);
        assert_fails(store.append(b"zombie", true), "taken over");
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_rival_that_died_among_its_fences_leaves_the_old_root_no_room() {
    with_bucket(|| {
        let url = Path::new("s3://test/gap");
        let old = Engine::create_at(url, ".".as_ref());
        let listed = keys("gap");
        let (series, newest) = listed.last().unwrap().rsplit_once('/').unwrap();
        put(&format!("{series}/{:020}", newest.parse::<u64>().unwrap() + 9), &get(&listed[0]).unwrap());
        old.store.append(b"confirmed", true).unwrap();
        let (new, recovered) = Engine::resume_at(url).unwrap();
        assert_eq!(recovered.records, [b"confirmed"]);
        assert_fails(old.store.append(b"zombie", true), "taken over");
        new.store.append(b"later", true).unwrap();
    });
}

#[test]
fn a_successor_catches_up_with_a_root_that_is_far_ahead_of_its_listings() {
    // After each listing the root takes 30 numbers, unless it meets a fence. A merge frees all but the last.
    let (mut objects, mut newest) = (BTreeMap::from([(0, Vec::new()), (1, Vec::new())]), 1_u64);
    let answer = move |request: &str, body| {
        let number = request.split(' ').nth(1)?.split_once("/record/").and_then(|(_, it)| it.parse().ok());
        let Some(number) = number else {
            let listing = page(objects.iter().map(|(number, it)| (format!("run/record/{number:020}"), it.len())), "");
            newest += (1..=30).take_while(|step| !objects.contains_key(&(newest + step))).count() as u64;
            objects.insert(newest, Vec::new());
            return listing;
        };
        match (request.starts_with("PUT"), objects.get(&number)) {
            (true, Some(_)) => error(412, "PreconditionFailed"),
            (true, None) => {
                objects.insert(number, body);
                reply(200, "")
            }
            (false, Some(content)) if !content.is_empty() => reply(206, content.clone()),
            (false, Some(_)) if !request.contains("\nrange: ") => reply(200, ""),
            (false, _) => error(404, "NoSuchKey"),
        }
    };
    with_script(answer, || {
        Engine::create_at("s3://test/run".as_ref(), ".".as_ref()).store.append(b"record", true).unwrap();
    });
}
