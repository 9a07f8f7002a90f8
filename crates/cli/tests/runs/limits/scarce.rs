//! A run finishes on any capacity that could serve it one step at a time.

use crate::support::*;

const BRISK: &str = "--lease 3s --deadline 40s --no-cache";

#[track_caller]
fn printed_on(limits: &str, body: &str) -> String {
    Folder::new().start_body(body, &format!("{BRISK} {limits}")).succeeds().text().into()
}

#[test]
fn items_go_before_a_reader_that_has_their_name() {
    let body = "let movie = range(3) | each(n => sh('''echo part''') on engine(), width: 2) | sh('''cat''') on engine()
        movie | stdout()";
    assert_eq!(printed_on("--capacity 1", body), "part\n".repeat(3));
}

#[test]
fn calls_on_a_named_pool_have_inner_pools_of_their_own() {
    let program = r#"
        treatment pass(data: Stream<Byte>, workers: Pool) -> Stream<Byte> {
            { range(3) | each(n => data | sh('''cat; sleep .3''') on pool(size: 1)) } on workers
        }
        treatment main() {
            let workers = pool(size: 1, slots: 6)
            "x\n" | bytes() | pass(workers) | pass(workers) | pass(workers) | stdout()
        }"#;
    assert_eq!(Folder::new().run(program, BRISK).text(), "x\n".repeat(27));
}

#[test]
fn a_named_pool_asks_as_its_earliest_user() {
    let body = r#"let workers = pool(size: 1)
        let built = sh('''sleep 1; seq 2''') | lines() | each(name => exec(["echo", name]) on workers)
        built | exec(["cat"]) on engine() | stdout()
        exec(["true"]) on workers"#;
    assert_eq!(printed_on("--capacity 1", body), "1\n2\n");
}

#[test]
fn a_named_pools_new_engine_goes_to_its_earliest_user() {
    let body = r#"
        let p1 = pool(size: 1, slots: 1)
        let v9: Stream<Byte> = (exec(["sh", "-c", "seq 9999999 | head -c 28571"]) on engine(tags: ["gpu"])).stdout | take(200000) | chunks(50001) | each(i2 => {
            let v3: Stream<Byte> = (exec(["sh", "-c", "seq 9999999 | head -c 0"])).stdout | sh('''cat''', cache_folders: ["t"]) on p1
            let b4 = v3 | count()
            let v8 = v3
            v8
        }, width: 2)
        let v21: Stream<Byte> = range(2) | each(i10 => {
            let p12 = pool(size: 1, slots: 1)
            let v13 = v9
            let v14: Stream<Byte> = v9 | sh('''md5sum; cat f''', files: v9 | file("f")) on p12
            let v19: Stream<Byte> = {
                let v16: Stream<Byte> = v14 | sh('''cat''', duplicate: true) on pool(size: 3, slots: 2)
                let v18: Stream<Byte> = sh('''md5sum < b; cat a''', pipes: (a: v13, b: random_bytes(0, 25)), retries: 1) on engine()
                v18
            }
            v19
        } | take(100000), width: 2)
        let v27: Stream<Byte> = v21 | take(200000) | chunks(66667) | each(i22 => {
            let v24: Stream<Byte> = {
                let v23: Stream<Byte> = (exec(["sh", "-c", "seq 9999999 | head -c 0"]) on engine(tags: ["gpu"])).stdout | sh('''cat''') on engine(tags: ["gpu"])
                v23
            } on p1
            let v26 = v24
            v26
        }, width: 1)
        let v29 = v27
        "{v29 | sha256()}" | bytes() | stdout()
    "#;
    // The circle needs the steps to come in one order, which most runs have.
    let (folders, expected) = ([(); 4].map(|()| Folder::new()), printed_on("--single", body));
    let runs = folders.each_ref().map(|folder| folder.start_body(body, "--lease 2s --capacity 3"));
    runs.into_iter().for_each(|run| assert_eq!(run.succeeds().text(), expected));
}

#[test]
fn an_item_on_a_pools_second_engine_goes_before_later_steps() {
    let body = r#"range(3)
        | each(n => { exec(["sh", "-c", "sleep 1; echo {n}"]) on engine(tags: ["gpu"]) } on pool(size: 2), width: 3)
        | exec(["cat"]) on engine(tags: ["gpu"]) | exec(["cat"]) on engine(tags: ["gpu"]) | stdout()"#;
    assert_eq!(printed_on("--quota gpu=1", body), "0\n1\n2\n");
}

#[test]
fn a_run_hears_when_the_capacity_blocks_in_place_of_a_quota() {
    let body = r#"range(3) | each(n => exec(["sh", "-c", "sleep 1; echo {n}"]) on engine(tags: ["gpu"]), width: 3)
        | exec(["cat"]) on engine() | exec(["cat"]) on engine() | stdout()"#;
    assert_eq!(printed_on("--capacity 2 --quota gpu=1", body), "0\n1\n2\n");
}

#[test]
fn an_engine_whose_once_command_is_stored_can_be_given_back() {
    let folder = Folder::new();
    let body = "range(2) | each(n => {
            let reserved = sh('''hold reserve; echo tested''', once: true) | text()
            if reserved != \"\" { sh('''echo tested''') on engine() } else { sh('''true''') }
        } on engine(), width: 2) | stdout()";
    let mut run = folder.start_body(body, &format!("{BRISK} --capacity 2 --no-ask-ahead"));
    run.until_held("reserve", 2);
    folder.release("reserve");
    assert_eq!((run.succeeds().text(), folder.tally("reserve")), ("tested\ntested\n", 2));
}

#[test]
fn a_resumed_run_does_not_wait_for_a_saved_command_on_a_named_pool() {
    let folder = Folder::new();
    let body = r#"let workers = pool(size: 3)
        let version = sh('''echo 1''', once: true) on workers | text()
        let app = if version != "" { sh('''hold app; echo app''') on engine() } else { sh('''true''') }
        app | sh('''cat''') on workers | sh('''cat''') on workers | write("out")"#;
    let mut run = folder.start_body(body, &format!("{BRISK} --capacity 1"));
    run.until_held("app", 1);
    let (state, _) = run.crash();
    folder.release("app");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("out"), "app\n");
}

#[test]
fn work_that_was_moved_by_hand_returns_if_its_child_has_no_place() {
    let folder = Folder::new();
    let body = r#"let work = {
            let built = sh('''hold build; echo -n built''') | text()
            if built != "" { exec(["echo", built]) on engine() } else { sh('''true''') }
        }
        work | stdout()"#;
    let mut run = folder.start_body(body, &format!("{BRISK} --capacity 1 --no-ask-ahead"));
    run.until_held("build", 1);
    folder.ask(&format!("hand-off {} work", run.state));
    run.until_held("build", 2);
    folder.release("build");
    assert_eq!(run.succeeds().text(), "built\n");
}

#[test]
fn a_spool_that_cannot_stand_in_for_an_engine_is_named() {
    let body = r#"random_bytes(100MB) | exec(["cat"]) on engine() | exec(["cksum"]) on engine() | stdout()"#;
    let folder = Folder::new();
    folder
        .start_body(body, "--lease 3s --deadline 15s --capacity 1 --spool 16MiB")
        .ends("over_limit")
        .assert_says("--spool");
}

#[test]
fn so_is_one_that_cannot_keep_the_input() {
    let folder = Folder::new();
    let body = r#"stdin() | xor(1) on engine() | xor(1) on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--lease 3s --deadline 20s --capacity 1 --spool 16MiB");
    let mut input = run.take_input();
    let feeder = std::thread::spawn(move || std::io::Write::write_all(&mut input, &noise(60 * MIB, 0)));
    run.ends("over_limit").assert_says("--spool");
    assert!(feeder.join().unwrap().is_err());
}

#[test]
fn a_pools_engine_hands_over_what_it_has_lent_before_it_is_given_back() {
    let body = r#"
        let workers = pool(size: 1, slots: 2)
        let input = random_bytes(200000, 91) | chunks(50001) | each(part => part.data | sh('''cat'''), width: 1)
        let rounds = input | chunks(66667) | each(round => {
            let copy = input | chunks(66667) | each(it => it.data | sh('''cat''', repeatable: true) on engine(), width: 1)
            copy | zstd(1) on workers | unzstd() on pool(size: 2, slots: 2, tags: ["gpu"])
        }, width: 1)
        rounds | sh('''cat''', repeatable: true) on workers | sha256() | bytes() | stdout()
    "#;
    let ended = Folder::new().start_body(body, "--lease 2s --capacity 1 --timeout 100s").succeeds();
    assert_eq!(ended.text(), printed_on("--single", body));
}
