//! Correct programs finish on the smallest buffers, with streams that don't fit in them.

use crate::support::*;

const SIZE: usize = 128 * MIB;

/// Runs a body that writes `out`, with and without its hand-offs. `SIZE` in it stands for that constant.
#[track_caller]
fn finishes(body: &str, expected: &[u8]) {
    for options in ["--memory 64MiB --single", "--memory 64MiB"] {
        let folder = Folder::new();
        folder.start_body(&body.replace("SIZE", &SIZE.to_string()), options).succeeds().assert_kept_to(64);
        assert_same(&folder.read("out"), expected);
    }
}

#[test]
fn the_diamond_finishes() {
    let folder = Folder::new();
    let input = folder.input("in", 2 * SIZE);
    let expected = [sha256(&input).as_bytes(), &input].concat();
    for options in ["--single", ""] {
        folder.run(&program("diamond"), &format!("source=in out=out --memory 64MiB {options}")).assert_kept_to(64);
        assert_same(&folder.read("out"), &expected);
        std::fs::remove_file(folder.path("out")).unwrap();
    }
}

#[test]
fn a_fork_finishes_beside_a_chatty_log() {
    let body = r#"
        sh('''until [ -e "$LC_TEST_FOLDER/done.released" ]; do echo tick; sleep 0.02; done''') on engine()
        let data = random_bytes(SIZE) on engine()
        let saved = concat("{data | sha256() on engine()}\n" | bytes(), data) on engine() | write("out")
        sh('''release done''', after: [saved])"#;
    let input = noise(SIZE, 0);
    finishes(body, &[sha256(&input).as_bytes(), &input].concat());
}

#[test]
fn crossed_joins_finish() {
    let body = r#"
        let a = random_bytes(SIZE, seed: 1) on engine()
        let b = random_bytes(SIZE, seed: 2) on engine()
        "{concat(a, b) on engine() | blake3()} {concat(b, a) on engine() | blake3()}" | bytes() | write("out")"#;
    let digest = |first, second| blake3::hash(&[noise(SIZE, first), noise(SIZE, second)].concat());
    finishes(body, format!("{} {}", digest(1, 2), digest(2, 1)).as_bytes());
}

#[test]
fn a_join_finishes_when_one_lane_stays_silent() {
    let body = r#"
        let numbers = range(12_000_000) on engine()
        let last = numbers | filter(n => n == 11_999_999) on engine()
        zip(last, numbers) on engine() | to_json() | write("out")"#;
    finishes(body, b"{\"left\":11999999,\"right\":0}\n");
}

#[test]
fn a_commands_outputs_may_be_read_in_any_order() {
    let body = r#"
        let step = random_bytes(SIZE) | sh('''cat; echo errors >&2; echo kept > file''', keep: ["file"]) on engine()
        concat("{step.status}" | bytes(), step.files | each(it => it.data), step.stderr, step) on engine()
            | write("out")"#;
    finishes(body, &[b"0kept\nerrors\n", &noise(SIZE, 0)[..]].concat());
}

#[test]
fn a_command_may_read_its_pipes_in_any_order() {
    let body = r#"
        let data = random_bytes(SIZE) on engine()
        data | sh('''wc -c < b; wc -c; wc -c < a''', pipes: (a: data, b: data, never: data)) on engine()
            | write("out")"#;
    finishes(body, format!("{SIZE}\n").repeat(3).as_bytes());
}

#[test]
fn a_hand_off_may_wait_for_a_block_made_from_its_own_input() {
    let body = r#"
        let data = random_bytes(SIZE) | exec(["cat"]) on engine()
        let size = data | count()
        data | xor(size / SIZE) on engine(disk: size) | write("out")"#;
    finishes(body, &xor(noise(SIZE, 0), 1));
}

#[test]
fn a_branch_may_wait_for_a_condition_made_from_its_own_input() {
    let body = r#"
        let data = random_bytes(SIZE) on engine()
        let chosen = if (data | count() on engine()) > 0 { data | xor(1) on engine() } else { data }
        chosen | write("out")"#;
    finishes(body, &xor(noise(SIZE, 0), 1));
}

#[test]
fn a_stream_may_be_joined_to_itself() {
    let body = r#"
        let data = random_bytes(SIZE) | exec(["cat"]) on engine()
        concat(data, data) on engine() | write("out")"#;
    finishes(body, &noise(SIZE, 0).repeat(2));
}

#[test]
fn consumers_may_start_long_after_their_producers() {
    let folder = Folder::new();
    let body = r#"
        let late = sh('''hold go''').status
        range(40) | each(n => random_bytes(8MiB, seed: n) | xor(late) on pool(size: 2, slots: 20), width: 40)
            | write("out")"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until_held("go", 1);
    keep_up_for(2.0);
    folder.release("go");
    run.succeeds().assert_kept_to(64);
    assert_same(&folder.read("out"), &Vec::from_iter((0..40).map(|seed| noise(8 * MIB, seed))).concat());
}

#[test]
fn one_blocked_stream_does_not_hold_up_99_others_on_its_link() {
    let folder = Folder::new();
    let body = r#"
        range(100) | each(n => {
            let data = random_bytes(if n == 0 { 1000GB } else { 2MiB }, seed: n) on pool(size: 1, slots: 100)
            if n == 0 { data | stdout() } else { data | write("out/{n}") }
        }, width: 100)"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until("the others were saved", |events| (1..100).all(|n| events.is_complete(&format!("out/{n}"))));
    folder.ask(&format!("cancel {}", run.state));
    let ended = run.ends("cancelled");
    ended.assert_kept_to(64);
    assert_eq!((ended.events.distinct_engines(), ended.events.restarted().len()), (1, 0));
    assert_same(&folder.read("out/99"), &noise(2 * MIB, 99));
}
