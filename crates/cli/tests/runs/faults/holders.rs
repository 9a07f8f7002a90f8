//! Data that travels by reference, and the loss of engines that only hold it.

use crate::support::*;

/// The build ends at once. No shard reads it until `go` is released.
const BUILD_AND_SHARDS: &str = r#"
    let build = sh('''tally build > /dev/null; head -c 40000000 /dev/urandom | tee app | cksum >&2; cat app''') on engine()
    let shards = range(3) | each(n => build.stdout | sh('''hold go; cksum''') on engine(), width: 3)
    concat(build.stderr, shards) | write("sums")"#;

fn assert_all_saw_one_build(folder: &Folder) {
    let sums = folder.text("sums");
    let first = sums.lines().next().unwrap();
    assert!(first.ends_with(" 40000000"), "{sums}");
    assert_eq!(sums, format!("{first}\n").repeat(4));
}

#[test]
fn shards_that_wait_see_one_build_whichever_engine_dies() {
    for victim in ["build/sh", "shards[0]/sh", "shards[2]/sh"] {
        let folder = Folder::new();
        let mut run = folder.start_body(BUILD_AND_SHARDS, "");
        run.until_held("go", 3);
        let engine = run.engine(victim, 1);
        run.lose(&engine);
        folder.release("go");
        run.succeeds();

        assert_all_saw_one_build(&folder);
        assert!(victim == "build/sh" || folder.tally("build") == 1, "losing a shard ran the build again");
    }
}

/// The reader starts only after `go`, so nothing but a second copy can save what was made.
#[test]
fn a_holder_whose_output_has_a_second_copy_is_lost_at_no_cost() {
    let folder = Folder::new();
    let body = r#"
        let made = range(2) | each(n => sh('''
            tally made > /dev/null; hold make; head -c 8900000 /dev/urandom > part$N; cksum part$N
        ''', env: { N: n }, keep: ["part*"]) on engine(), width: 2)
        let gate = sh("hold go", after: [made.status | count()])
        let read = sh("cksum part*", files: made.files, after: [gate.status]) on engine()
        concat(made.stdout, read) | write("sums")"#;
    let mut run = folder.start_body(body, "--machine-life 10ms --lease 1h");
    run.until_held("make", 2);
    folder.release("make");
    run.until_held("go", 1);
    // The first few kilobytes of each go to the root. The last chunk is about half a megabyte.
    run.status_where("both holders have both outputs", |status| {
        let held = |it: &serde_json::Value| ["buffered_bytes", "spooled_bytes"].map(|of| it[of].as_u64().unwrap());
        let engines = status["engines"].as_array().into_iter().flatten();
        engines.filter(|it| held(it).iter().sum::<u64>() >= 2 * 8_900_000 - 100_000).count() == 2
    });
    let holder = run.engine("made[0]/sh", 1);
    run.lose(&holder);
    folder.release("go");
    run.succeeds();

    let sums = Vec::from_iter(folder.text("sums").lines().map(String::from));
    assert_eq!((folder.tally("made"), sums.len(), &sums[..2]), (2, 4, &sums[2..]));
}

#[test]
fn each_consumer_of_a_shuffle_gets_its_own_parts() {
    let folder = Folder::new();
    let body = r#"
        let made = range(3) | each(n => sh('''
            for to in 0 1 2; do mkdir $to; head -c 3000000 /dev/urandom > $to/$N; done
            cksum */*
        ''', env: { N: n }, keep: ["*/*"]) on engine(), width: 3)
        made.stdout | write("made")
        range(3) | each(n => {
            sh('''cksum */*''', files: made.files | filter(part => parent(part.path) == "{n}")) on engine()
        }, width: 3) | write("received")"#;
    folder.start_body(body, "").succeeds();

    let made = folder.text("made");
    let mut by_path: Vec<&str> = made.lines().collect();
    by_path.sort_by_key(|line| line.rsplit(' ').next());
    assert_eq!(by_path.len(), 9);
    assert_eq!(folder.text("received").lines().collect::<Vec<_>>(), by_path);
}

#[test]
fn a_stopped_item_keeps_its_engine_while_its_chunks_are_wanted() {
    let folder = Folder::new();
    std::fs::create_dir(folder.path("in")).unwrap();
    let inputs = ["in/a", "in/b", "in/c"].map(|name| folder.input(name, 8 * MIB));
    let body = r#"read_files("in/*")
        | each(f => { f.data | xor(1) | file(f.path) } on engine(), width: 2) | take(1) | write_files("out")"#;
    for _ in 0..5 {
        let events = folder.start_body(body, "--timeout 60s").succeeds().events;
        assert_eq!(events.started().iter().filter(|it| it.subgraph.contains("[0]")).count(), 1);
        assert_same(&folder.read("out/a"), &xor(inputs[0].clone(), 1));
    }
}
