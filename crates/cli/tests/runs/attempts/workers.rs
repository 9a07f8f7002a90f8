//! What a worker's items cost their engine, and when their time is up.

use crate::support::processes::Signal;
use crate::support::*;

/// For each item it runs `item.sh`, which prints the result.
const WORKER: &str = r#"while read -r line; do id=${line#*:}; printf '{"id": %s, "result": %s}\n' "${id%%,*}" "$(. "$LC_TEST_FOLDER/item.sh")"; done"#;

fn worker(folder: &Folder, script: &str) -> &'static str {
    folder.write("bin/worker.sh", WORKER);
    folder.write("item.sh", script);
    r#"to_json() | exec(["bash", "worker.sh"], worker: true"#
}

#[test]
fn large_answers_that_come_together_fit_in_memory() {
    let folder = Folder::new();
    let script =
        r#"head -c 12000000 /dev/zero | tr '\0' 1; if [ $(tally ready) -ge 12 ]; then release all; fi; hold all"#;
    let ask = worker(&folder, script);
    let body = format!("range(12) | each(n => items([n]) | {ask}), width: 12) | write(\"out\")");
    folder.start_body(&body, "--memory 96MiB").succeeds().assert_kept_to(96);
    assert_eq!(folder.path("out").metadata().unwrap().len(), 12 * 12_000_001);
}

#[test]
fn a_large_item_and_its_answer_are_never_loaded() {
    let folder = Folder::new();
    folder.write("item", format!("\"{}\"", "a".repeat(15_000_000)));
    // Its answer is the request, with the item as the result.
    let body =
        r#"read("item") | exec(["sh", "-c", "head -n 1 | sed s/item/result/; cat"], worker: true) | write("out")"#;
    // An engine takes under 40 MiB, so one whole copy would show.
    folder.start_body(body, "--memory 64MiB").succeeds().assert_kept_to(51);
    assert_same(&folder.read("out"), &[&folder.read("item")[..], b"\n"].concat());
}

#[test]
fn an_answer_counts_though_the_log_waits_for_longer_than_the_timeout() {
    let folder = Folder::new();
    let ask = worker(&folder, "hold start; for n in 1 2 3; do echo $n >&2; sleep 0.1; done; tally answered");
    let mut run =
        folder.start_body(&format!("items([1]) | {ask}, timeout: 10s) on engine() | stdout()"), "--lease 100s");
    run.until_held("start", 1);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("start");
    run.until_held("answered", 1);
    keep_up_for(11.0);
    folder.signal(run.pid(), Signal::CONT);
    assert_eq!(run.succeeds().text(), "1\n");
}

#[test]
fn the_roots_workers_are_gone_before_finally_starts() {
    let folder = Folder::new();
    let ask = worker(&folder, "echo $$ > \"$LC_TEST_FOLDER/worker\"; echo 1");
    let program = format!(
        r#"treatment main() {{ items([1]) | {ask}) | write("out") }}
        treatment finally() {{ sh('''test ! -e /proc/$(cat "$LC_TEST_FOLDER/worker")''') }}"#
    );
    folder.run(&program, "");
}

#[test]
#[ignore = "needs root"]
fn items_wait_while_many_folders_are_still_to_be_removed() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        range(300) | each(n => sh('''ls ../.. | wc -l'''), width: 4) | stdout()
    }"#;
    folder.write("p.flow", program);
    let mut slowed = folder.command("strace");
    slowed.args(
        "-f -qq --seccomp-bpf -o /dev/null -e trace=rmdir,unlinkat -e inject=rmdir,unlinkat:delay_enter=5000"
            .split(' '),
    );
    let output = slowed.arg(crate::places::binary()).args(["run", "-q", "p.flow"]).output().unwrap();
    let counts = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines().map(|it| it.parse::<u32>().unwrap()));
    assert_eq!(counts.len(), 300);
    assert!(counts.iter().all(|&count| count < 80), "{counts:?}");
}

#[test]
fn text_with_no_line_end_before_an_answer_is_logged() {
    let folder = Folder::new();
    let ask = worker(&folder, "echo 1");
    folder.write("bin/worker.sh", WORKER.replace("do id=", "do printf 'at {work}'; id="));
    let ended =
        folder.start_body(&format!("range(3) | each(n => items([n]) | {ask}), width: 1) | stdout()"), "").succeeds();
    assert_eq!(ended.text(), "1\n1\n1\n");
    assert_eq!(folder.ask(&format!("logs {}", ended.state)).matches("at {work}").count(), 3);
}

#[test]
fn an_answer_after_a_label_is_refused_since_it_may_be_a_draft() {
    let folder = Folder::new();
    let ask = worker(&folder, "echo 1");
    folder.write("bin/worker.sh", WORKER.replace("do id=", "do printf 'starting on '; id="));
    folder.start_body(&format!("items([0]) | {ask}) | stdout()"), "").ends("failed").assert_says("a line of its own");
}

#[test]
fn one_worker_takes_and_gives_the_files_of_many_items() {
    let folder = Folder::new();
    let script = r#"at=$(cut -d'"' -f6 <<< "$line"); ls -d ../item-* | wc -l; tr a-z A-Z < $at/in > $at/out"#;
    let ask = worker(&folder, script);
    folder.write("bin/worker.sh", format!("tally loaded >&2; {WORKER}"));
    let call = format!(r#"items([n]) | {ask}, item_files: "item {{n}}" | bytes() | file("in"), keep: ["out"])"#);
    let body = format!(
        "range(20) | each(n => {{ let it = {call} on pool(size: 1); concat(it.files | each(f => f.data), it.stdout) }}, width: 4) | stdout()"
    );
    let ended = folder.start_body(&body, "").succeeds();
    assert_eq!(ended.text(), String::from_iter((0..20).map(|n| format!("ITEM {n}1\n"))));
    assert_eq!(folder.tally("loaded"), 1);
}

#[test]
fn files_that_differ_between_items_are_named_as_the_cause_of_another_start() {
    let folder = Folder::new();
    let ask = worker(&folder, "echo 1");
    let body =
        format!(r#"range(2) | each(n => items([n]) | {ask}, files: "{{n}}" | bytes() | file("in"))) | stdout()"#);
    assert_eq!(folder.start_body(&body, "").succeeds().stderr.matches("as `item_files`").count(), 1);
}

#[test]
fn a_kept_hard_link_is_not_rewritten_by_the_next_item() {
    let folder = Folder::new();
    // Each item's `b` waits behind its `a`, which isn't read until both items have been answered.
    let script = r#"at=$(cut -d'"' -f6 <<< "$line"); head -c 40000000 /dev/zero > $at/a; cat $at/in > reused
        ln reused $at/b; if [ $(tally answered) -ge 2 ]; then release reader; fi; echo 1"#;
    let ask = worker(&folder, script);
    let call = format!(r#"items([n]) | {ask}, item_files: "item {{n}};" | bytes() | file("in"), keep: ["a", "b"])"#);
    let body = format!(
        r#"range(2) | each(n => {{ let it = {call} on pool(size: 1); it.files | each(f => f.data) }}, width: 2)
        | sh('''hold reader; tr -d '\0' ''') | stdout()"#
    );
    assert_eq!(folder.start_body(&body, "--memory 64MiB").succeeds().text(), "item 0;item 1;");
}
