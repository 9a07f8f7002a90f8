//! A command carries on from its newest checkpoint, and its outputs are those of one unbroken attempt.

use crate::seaweed::{keys, with_bucket};
use crate::support::*;

/// Six steps, each of which prints and leaves a file. The first attempt stops after its third checkpoint, and does `$THEN`.
const JOB: &str = r#"
attempt=$(tally "start$J"); n=$(ls ckpt | sort -n | tail -1); n=${n:-0}; mkdir -p made
while [ $n -lt 6 ]; do
    n=$((n + 1)); tally "step$J" > /dev/null; echo "out $n"; echo "err $n" >&2; echo $n > made/$n
    mkdir -p new/empty; echo $n > new/state; mv new ckpt/$n; read < "$OFFSHOOT_CHECKPOINT"
    if [ $attempt$n = 13 ]; then
        until [ -e "$LC_TEST_FOLDER/saved.released" ]; do sleep 0.05; done
        echo lost; echo lost >&2; eval "${THEN:-hold never}"
    fi
done
test -d ckpt/3/empty && test "$(cat ckpt/3/state)" = 3"#;
const CALL: &str = r#"exec(["bash", "job.sh"], checkpoint_files: ["ckpt/*"]"#;
const PRINTED: &str = "out 1\nout 2\nout 3\nout 4\nout 5\nout 6\n";

fn start<'a>(folder: &'a Folder, state: &str, body: &str, jobs: usize) -> Run<'a> {
    folder.write("bin/job.sh", JOB);
    let (parameter, given) = if body.contains("KEY") { ("key: Secret", "key=file:key") } else { ("", "") };
    let mut run =
        folder.start_in(state, &format!("treatment main({parameter}) {{ {} }}", body.replace("JOB", CALL)), given);
    wait_until("the checkpoints were saved", || {
        assert!(!run.has_ended(), "{}", run.stderr());
        std::collections::BTreeSet::from_iter(run.stderr().lines().filter(|it| it.contains("saved number 3"))).len()
            == jobs
    });
    folder.release("saved");
    run
}

fn saved_files(folder: &Folder) -> Vec<String> {
    folder
        .files("s/checkpoints-1")
        .iter()
        .filter(|name| !name.contains(".tmp"))
        .map(|name| format!("s/checkpoints-1/{name}"))
        .collect()
}

#[test]
fn the_loss_of_its_engine_repeats_no_step_and_no_output_lacks_or_repeats_any() {
    let folder = Folder::new();
    let body = r#"let job = JOB, keep: ["made"]) on engine()
        job.stdout | write("out"); job.stderr | write("err"); job.files | write_files("kept")"#;
    let mut run = start(&folder, "s", body, 1);
    run.until_held("never", 1);
    wait_until("only a manifest and a pack for each output and the files were left", || {
        saved_files(&folder).len() == 4
    });
    let engine = run.engine_at(1);
    run.lose(&engine);
    assert!(run.succeeds().stderr.contains("carries on from number 3"));
    assert_eq!((folder.text("out"), folder.text("err")), (PRINTED.into(), PRINTED.replace("out", "err")));
    assert_eq!((folder.tally("step"), folder.files("kept").len()), (6, 6));
    assert!(!folder.has("s/checkpoints-1"));
}

#[test]
fn kept_files_have_the_earlier_checkpoints_and_modes_and_lack_the_inputs_that_were_removed() {
    let folder = Folder::new();
    ["todo/1", "todo/2", "gone/deep/1", "emptied/1.txt"].iter().for_each(|it| folder.write(&format!("in/{it}"), "x"));
    let script = r#"if [ ! -e ckpt/2 ]; then
            mkdir done; mv todo/1 done; rm -r gone emptied/1.txt; chmod 700 todo; chmod 500 done
            ln -s "$PWD/done/1" link
            for n in 1 2; do echo $n > new; mv new ckpt/$n; done; read < $OFFSHOOT_CHECKPOINT; exit 1
        fi
        test -d emptied; test ! -e gone; test -e link; rm link; stat -c %a todo done"#;
    let body = format!(
        r#"let job = sh('''{script}''', files: read_files("in/**"), checkpoint_files: ["ckpt/*"], retries: 1,
            keep: ["ckpt", "todo", "done"], keep_optional: ["link", "gone", "emptied/*.txt"])
        job.files | write_files("kept"); job.stdout | stdout()"#
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), "700\n500\n");
    assert_eq!(folder.files("kept"), ["ckpt/1", "ckpt/2", "done/1", "todo/2"]);
}

/// `SAVE` writes the checkpoint of step `$n`, and `LOAD` prints that number. The first attempt writes the third too, and fails
/// before it asks.
fn carries_on_with(save: &str, load: &str) {
    let folder = Folder::new();
    let script = r#"touch status; n=$(LOAD || echo 0); start=$n; echo from $start
        while ((n++ < 3)); do echo $n; SAVE; [ $start$n != 03 ]; cat "$OFFSHOOT_CHECKPOINT" > /dev/null; done"#;
    let script = script.replace("SAVE", save).replace("LOAD", load);
    let body = format!(
        r#"let job = sh('''{script}''', checkpoint_files: ["ckpt/*"], keep: ["status"], retries: 1)
        job.files | write_files("kept"); job.stdout | stdout()"#
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), "from 0\n1\n2\nfrom 2\n3\n", "{save}");
}

#[test]
fn it_does_not_matter_how_the_files_came() {
    carries_on_with("echo $n > ckpt/latest", "cat ckpt/latest");
    carries_on_with("echo $n >> ckpt/all", "tail -n 1 ckpt/all");
    carries_on_with("f=$(mktemp -p /dev/shm); echo $n > $f; mv $f ckpt/latest", "cat ckpt/latest");
    carries_on_with("rm -rf ckpt; mkdir -p ckpt/$n; : > ckpt/$n/state", "ls ckpt | grep .");
}

#[test]
fn the_next_attempt_finds_exactly_the_files_of_the_call() {
    let folder = Folder::new();
    ["ckpt/spent", "ckpt/old/part", "other"].iter().for_each(|it| folder.write(&format!("in/{it}"), "x"));
    let script = r#"if [ $(tally start) != 1 ]; then find . -mindepth 1 | sort -V | xargs; exit; fi
        rm -r ckpt/* other; touch $(seq -f ckpt/%g 12) ckpt/x.tmp unmatched; [ "$(cat "$OFFSHOOT_CHECKPOINT")" = taken ]
        rm ckpt/1; touch ckpt/13; exit 1"#;
    let body = format!(
        r#"sh('''{script}''', files: read_files("in/**"), checkpoint_files: ["ckpt/*", "!**/*.tmp"], retries: 1) | stdout()"#
    );
    let found = String::from_iter((1..=12).map(|n| format!(" ./ckpt/{n}")));
    assert_eq!(folder.start_body(&body, "").succeeds().text(), format!("./ckpt{found} ./other\n"));
}

#[test]
fn a_call_with_no_match_saves_nothing_and_says_so() {
    let script = r#"echo start; cat "$OFFSHOOT_CHECKPOINT"; [ $(tally start) != 1 ]"#;
    let body = format!(r#"sh('''{script}''', checkpoint_files: ["ckpt/**"], retries: 1) | stdout()"#);
    let ended = Folder::new().start_body(&body, "").succeeds();
    assert!(ended.stderr.contains("number 1 isn't saved"), "{}", ended.stderr);
    assert_eq!(ended.text(), "start\nnot taken: no file matches `checkpoint_files`\n");
}

#[test]
fn the_option_that_went_by_renames_is_refused_with_what_to_write() {
    let ended = Folder::new().start_body(r#"exec(["true"], checkpoint: ["state"])"#, "").ends("invalid");
    ended.assert_says("write `checkpoint_files`").assert_says("$OFFSHOOT_CHECKPOINT");
}

#[test]
fn a_checkpoint_comes_back_under_its_second_name() {
    carries_on_with("echo $n > new; mv new ckpt/next; mv ckpt/next ckpt/latest", "cat ckpt/latest");
}

#[test]
fn a_checkpoint_may_exchange_names_with_the_one_before() {
    let exchange =
        r#"python3 -c 'import ctypes; exit(ctypes.CDLL(None).renameat2(-100, b"ckpt/spare", -100, b"ckpt/now", 2))'"#;
    let save = format!("echo $n > ckpt/spare; {exchange} || mv ckpt/spare ckpt/now");
    carries_on_with(&save, "cat ckpt/now");
}

#[test]
fn a_pointer_comes_back_with_what_it_names() {
    let data = "mkdir new; echo $n > new/n; rm -rf ckpt/$n; mv new ckpt/$n";
    carries_on_with(&format!("{data}; echo $n > new; mv new ckpt/latest"), "cat ckpt/$(cat ckpt/latest)/n");
    for target in ["$n", "$PWD/ckpt/$n"] {
        carries_on_with(&format!("{data}; ln -s {target} new; mv -T new ckpt/latest"), "cat ckpt/latest/n");
    }
}

#[test]
fn a_kept_file_that_is_rewritten_all_the_time_lets_checkpoints_be_saved() {
    let folder = Folder::new();
    let script = r#"until [ -e "$LC_TEST_FOLDER/saved.released" ]; do
            : > new; mv new state; read < $OFFSHOOT_CHECKPOINT; start=$SECONDS; while ((SECONDS == start)); do echo $((++n)) > status; done
        done"#;
    let body =
        format!(r#"sh('''{script}''', checkpoint_files: ["state"], keep: ["status"]).files | write_files("kept")"#);
    let run = folder.start_body(&body, "");
    wait_until("one was saved", || run.stderr().contains("saved number"));
    folder.release("saved");
    run.succeeds();
}

#[test]
fn what_follows_a_checkpoint_at_the_very_start_is_given_once() {
    let folder = Folder::new();
    let script = r#"if [ ! -e state ]; then echo first; : > new; mv new state; read < $OFFSHOOT_CHECKPOINT; fi
        echo second; [ -e "$LC_TEST_FOLDER/tried$N" ] || { : > "$LC_TEST_FOLDER/tried$N"; exit 1; }"#;
    let body = format!(
        r#"range(200) | each(n => exec(["sh", "-c", '''{script}'''], env: {{ N: n }}, checkpoint_files: ["state"], retries: 1),
            width: 20) | stdout()"#
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), "first\nsecond\n".repeat(200));
}

#[test]
fn kept_files_come_back_although_nothing_reads_them() {
    let script = "if [ ! -e state ]; then echo kept > settings; : > new; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 1; fi; cat settings";
    let body = format!(r#"sh('''{script}''', checkpoint_files: ["state"], keep: ["settings"], retries: 1) | stdout()"#);
    assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "kept\n");
}

#[test]
fn a_secret_in_stderr_is_saved_masked() {
    let folder = Folder::new();
    folder.write("key", "sesame-4f9a1c77");
    let script = r#"if [ ! -e state ]; then echo "with $KEY" >&2; : > new; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 1; fi; echo done >&2"#;
    let call = format!(r#"sh('''{script}''', checkpoint_files: ["state"], env: {{ KEY: key }})"#);
    let program = format!(r#"treatment main(key: Secret) {{ {call}.stderr | write("err") }}"#);
    let mut run = folder.start_in("s", &program, "key=file:key");
    wait_until("it failed", || run.has_ended());
    assert!(saved_files(&folder).iter().all(|it| !String::from_utf8_lossy(&folder.read(it)).contains("sesame")));
    folder.resume("s", "").succeeds();
    assert_eq!(folder.text("err"), "with ***\ndone\n");
}

#[test]
fn a_drained_command_can_read_the_rest_of_its_input() {
    let folder = Folder::new();
    let script = r#"if [ $(tally start) != 1 ]; then cat state; exit; fi
        trap 'wc -c > new; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 143' TERM; hold never < /dev/null || :"#;
    let body = format!(
        r#"sh('''{script}''', stdin: random_bytes(20MiB, 1), checkpoint_files: ["state"]) on engine() | stdout()"#
    );
    let mut run = folder.start_body(&body, "--grace 60s");
    run.until_held("never", 1);
    let engine = run.engine_at(1);
    folder.signal(engine.pid, processes::Signal::TERM);
    assert_eq!(run.succeeds().text().trim(), (20 << 20).to_string());
}

#[test]
fn one_that_follows_the_signal_of_a_shutdown_is_passed_over() {
    // Its parent is its guard.
    let script = r#"if [ $(tally start) != 1 ]; then cat state || echo afresh; exit; fi
        trap '' TERM; kill -TERM $PPID; echo cut > new; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 1"#;
    let body = format!(r#"sh('''{script}''', checkpoint_files: ["state"], retries: 1) on engine() | stdout()"#);
    assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "afresh\n");
}

#[test]
fn what_only_a_snapshot_has_takes_none_of_its_disk() {
    let folder = Folder::new();
    let script = "head -c 15M /dev/urandom > a; : > new; mv new state; read < $OFFSHOOT_CHECKPOINT; hold saved; rm a; head -c 15M /dev/urandom > b";
    let call = format!(r#"sh('''{script}''', checkpoint_files: ["state"], keep_optional: ["a"])"#);
    let run = folder.start_body(&format!(r#"({call}.files on engine(disk: 20MiB)) | write_files("kept")"#), "");
    wait_until("it was saved", || run.stderr().contains("saved number"));
    folder.release("saved");
    run.succeeds();
}

fn outlives_the_root(state: &str) {
    let folder = Folder::new();
    let body = r#"range(100000) | to_json() | JOB) | write("out")"#;
    let mut run = start(&folder, state, body, 1);
    run.until_held("never", 1);
    run.crash();
    folder.resume(state, "").succeeds();
    assert_eq!((folder.text("out"), folder.tally("step")), (PRINTED.into(), 6));
}

#[test]
fn it_outlives_the_root_on_a_disk() {
    outlives_the_root("s");
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn it_outlives_the_root_in_a_bucket() {
    with_bucket(|| {
        outlives_the_root("s3://test/carried-on");
        assert!(!keys("carried-on").iter().any(|key| key.contains("checkpoints")));
    });
}

#[test]
fn damage_or_another_secret_means_a_start_from_nothing() {
    for harm in ["manifest", "pack", "missing", "key"] {
        let folder = Folder::new();
        folder.write("key", "the first key");
        let body = r#"JOB, env: { KEY: key }) | write("out")"#;
        let mut run = start(&folder, "s", body, 1);
        run.until_held("never", 1);
        run.crash();
        // The crash may have left those of a second save, which isn't in use.
        let is_harmed =
            |it: &String| it.ends_with("manifest") == (harm == "manifest") && folder.read(it).len() > PRINTED.len();
        for file in saved_files(&folder).into_iter().filter(is_harmed) {
            match harm {
                "key" => folder.write("key", "the second key"),
                "missing" => std::fs::remove_file(folder.path(&file)).unwrap(),
                _ => folder.write(&file, xor(folder.read(&file), 1)),
            }
        }
        assert!(folder.resume("s", "").succeeds().stderr.contains("starts without its last one"));
        assert_eq!((folder.text("out"), folder.tally("step")), (PRINTED.into(), 9), "{harm}");
    }
}

#[test]
fn each_cached_item_of_a_pool_is_retried_from_its_own() {
    let folder = Folder::new();
    let body = r#"range(3) | each(j => JOB, env: { J: j, THEN: "exit 1" }, retries: 1, cache: true) on pool(size: 3), width: 3)
        | write("out")"#;
    start(&folder, "s", body, 3).succeeds();
    folder.start_body(&body.replace("JOB", CALL), "").succeeds();
    assert_eq!((folder.text("out"), [0, 1, 2].map(|j| folder.tally(&format!("step{j}")))), (PRINTED.repeat(3), [6; 3]));
}

#[test]
fn a_try_salvages_what_earlier_attempts_printed_and_reuse_takes_the_whole() {
    let folder = Folder::new();
    let body = r#""in" | bytes() | JOB, env: { THEN: "exit 1" }, retries: 1) | write("out")
        let failing = try { JOB, env: { J: 1, THEN: "exit 1" }, retries: 1, check: [7]) }
        failing.stdout | write("salvaged"); "{failing.ok}" | bytes() | write("ok")"#;
    start(&folder, "s", body, 2).succeeds();
    assert_eq!((folder.text("salvaged"), folder.tally("step1")), (PRINTED.into(), 6));
    folder.start_body(&body.replace("JOB", CALL), "--reuse s").succeeds();
    assert_eq!((folder.text("out"), folder.tally("step")), (PRINTED.into(), 6));
}

#[test]
fn a_drained_command_is_carried_on_from_what_it_saved_over_a_lease_after_sigterm() {
    let folder = Folder::new();
    let script = r#"if [ -e state ]; then cat state; exit; fi
        trap 'sleep 11; echo before; echo after > new; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 143' TERM; hold never || :"#;
    let mut run = folder.start_body(
        &format!(r#"sh('''{script}''', checkpoint_files: ["state"]) on engine() | stdout()"#),
        "--grace 60s",
    );
    run.until_held("never", 1);
    let engine = run.engine_at(1);
    folder.signal(engine.pid, processes::Signal::TERM);
    assert_eq!(run.succeeds().text(), "before\nafter\n");
}

#[test]
fn a_command_that_never_stops_printing_or_asking_gives_each_line_once() {
    let folder = Folder::new();
    let script = r#"a=$(tally start); n=$(cat state 2>/dev/null || echo 0)
        while [ $n -lt 400 ]; do
            n=$((n + 1)); echo $n; echo $n > new; mv new state; read < $OFFSHOOT_CHECKPOINT
            if [ $n = $((a * 130)) ]; then echo lost; exit 1; fi
        done"#;
    let body = format!(r#"sh('''{script}''', checkpoint_files: ["state"], retries: 3) | stdout()"#);
    assert_eq!(folder.start_body(&body, "").succeeds().text(), String::from_iter((1..=400).map(|n| format!("{n}\n"))));
}

#[test]
fn no_later_checkpoint_comes_back_among_the_kept_files() {
    let folder = Folder::new();
    let script = r#"a=$(tally start); n=$(ls ckpt | sort -n | tail -1)
        while [ ${n:=0} -lt 200 ]; do
            n=$((n + 1)); echo $n; echo $n > new; mv new ckpt/$n; read < $OFFSHOOT_CHECKPOINT
            if [ $n = $((a * 60)) ]; then echo lost; exit 1; fi
        done"#;
    let body = format!(
        r#"let job = sh('''{script}''', checkpoint_files: ["ckpt/*"], keep: ["ckpt"], retries: 3)
        job.files | write_files("kept"); job.stdout | stdout()"#
    );
    assert_eq!(folder.start_body(&body, "").succeeds().text(), String::from_iter((1..=200).map(|n| format!("{n}\n"))));
    assert_eq!(folder.files("kept").len(), 200);
}

#[test]
fn one_that_is_far_larger_than_memory_comes_back_whole() {
    let folder = Folder::new();
    let script = r#"if [ -e state ]; then cksum < state; else
        head -c 300000000 /dev/urandom | tee new | cksum; mv new state; read < $OFFSHOOT_CHECKPOINT; exit 1; fi"#;
    let body = format!(r#"sh('''{script}''', checkpoint_files: ["state"], retries: 1) on engine() | stdout()"#);
    let ended = folder.start_body(&body, "--memory 96MiB").succeeds();
    ended.assert_kept_to(96);
    assert!(matches!(Vec::from_iter(ended.text().lines())[..], [made, found] if made == found));
}
