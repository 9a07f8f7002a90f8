//! `emit` gives only whole files, and gives them as `keep` would.

use crate::support::namespace::isolated;
use crate::support::processes::{Signal, guard_of};
use crate::support::*;
use std::os::unix::fs::PermissionsExt;

/// The files that a call gives in a `try`, each with its content.
fn given(call: &str) -> String {
    let body = format!(
        r#"let made = try {{ {call} }}
        concat(made.files | each(it => concat("{{it.path}}=" | bytes(), it.data)), "{{made.ok}}" | bytes()) | stdout()"#
    );
    Folder::new().start_body(&body, "").succeeds().text().replace('\n', " ")
}

#[test]
fn files_that_a_kill_closes_are_not_given() {
    let writers = "for n in 1 2 3; do { echo half; hold $n; } > $n.ts & until [ -s $n.ts ]; do sleep 0.01; done; done";
    assert_eq!(given(&format!("sh('''{writers}; wait''', emit: [\"*.ts\"], timeout: 3s)")), "false");
    assert_eq!(given(&format!("sh('''{writers}; exit 1''', emit: [\"*.ts\"])")), "false");
    assert_eq!(given("sh('''exec 3> 1.ts 4> 2.ts; echo half >&3; kill -SEGV $$''', emit: [\"*.ts\"])"), "false");
    assert_eq!(given("sh('''exec 3> 1.ts 4> 2.ts; echo half >&3; exit 247''', emit: [\"*.ts\"])"), "false");
}

#[test]
fn a_failed_steps_last_file_is_not_given_though_a_later_step_succeeds() {
    let call = r#"steps((a: '''echo whole > 1.ts; echo half > 2.ts; exit 1''', b: '''echo later > 3.ts'''),
        emit: ["*.ts"], keep: ["never made"], check: false)"#;
    assert_eq!(given(call), "1.ts=whole 3.ts=later true");
}

/// Runs a script whose `hold seen` ends once `o/1.ts` has been given.
fn after_the_first(rest: &str, status: &str) -> Ended {
    let body = format!(
        r#"sh('''mkdir o; echo 1 > o/1.ts; echo draft > o/2.ts; hold seen; {rest}''', emit: ["o/*.ts"]).files
            | each(it => it.data | sh('''release seen; cat''')) | stdout()"#
    );
    Folder::new().start_body(&body, "").ends(status)
}

#[test]
fn a_new_mode_or_folder_for_a_file_fails_the_command() {
    after_the_first("chmod 700 o/*.ts", "failed").assert_says("`o/1.ts` got another mode");
    after_the_first("chmod 500 o", "failed").assert_says("`o` got another mode");
    after_the_first("chmod a+rwx o", "failed").assert_says("`o` got another mode");
    after_the_first("mkdir new; echo final > new/2.ts; mv o old; mv new o", "failed").assert_says("`o/2.ts` was moved");
    assert_eq!(after_the_first("chmod -R u+r o", "succeeded").text(), "1\ndraft\n");
}

#[test]
fn a_complete_file_that_is_written_under_another_name_is_not_given() {
    // The series that stays empty holds `1.c` back until the end.
    let body = r#"sh('''
        echo > 1.c; echo > 2.c; echo > 1.a; echo > 2.a
        hold seen; mv 1.c spare; echo recycled > spare
    ''', emit: ["*.a", "*.none", "*.c"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#;
    Folder::new().start_body(body, "").ends("failed").assert_says("changed after it was complete");
}

#[test]
fn folders_and_links_come_as_with_keep() {
    let folder = Folder::new();
    let body = r#"sh('''mkdir -m 700 o; mkdir o/empty; echo 1 > o/1.ts; ln -s "$PWD/o/1.ts" o/latest''',
        emit: ["o/**"], keep: ["o"]).files | write_files("out")"#;
    folder.start_body(body, "").succeeds();
    let mode = folder.path("out/o").metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode, folder.has("out/o/empty"), folder.has("out/o/latest")), (0o700, true, true));
}

#[test]
fn many_writes_while_the_engine_is_paused_do_no_harm() {
    let body = r#"sh('''
        echo one > 1.ts; exec 3> a.tmp 4> b.tmp; hold start
        for n in {1..20000}; do echo >&3; echo >&4; done
        tally written; echo two > 2.ts
    ''', emit: ["*.ts"]).files | each(it => it.data) | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.until_held("start", 1);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("start");
    run.until_held("written", 1);
    folder.signal(run.pid(), Signal::CONT);
    assert_eq!(run.succeeds().text(), "one\ntwo\n");
}

#[test]
fn a_cached_reader_of_emitted_and_kept_files_hits_in_the_second_run() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        let made = sh('''echo 1 > 1.ts; echo 2 > list''', emit: ["*.ts"], keep: ["list"], cache: true)
        sh('''tally reader''', files: made.files, cache: true)
    }"#;
    folder.write("p.flow", program);
    (0..2).for_each(|_| drop(folder.start_file("p.flow", "").succeeds()));
    assert_eq!(folder.tally("reader"), 1);
}

#[test]
fn files_that_cache_folders_brought_back_may_be_pruned_and_made_again() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        sh('''
            if [ -d o ]; then echo B > o/2.ts; rm o/1.ts; else mkdir o; for n in 1 2 3; do echo $n > o/$n.ts; done; fi
        ''', emit: ["o/*.ts"], cache_folders: ["o"]).files | each(it => it.data) | stdout()
    }"#;
    folder.write("p.flow", program);
    let run = || folder.start_file("p.flow", "--scratch scratch").succeeds().text().to_owned();
    assert_eq!([run(), run()], ["1\n2\n3\n", "B\n3\n"]);
}

#[test]
fn a_command_that_exits_by_itself_gives_what_it_closed_late_and_keep_fills_a_gap() {
    let call = "sh('''exec 3> 1.ts 4> 2.ts; echo whole >&3; exec 3>&-; exit 1''', emit: [\"*.ts\"])";
    assert_eq!(given(call), "1.ts=whole false");
    let call = r#"steps((a: '''echo a > 1.ts; exit 1''', b: '''echo b > 2.ts'''), emit: ["*.ts"], keep: ["*.ts"], check: false)"#;
    assert_eq!(given(call), "2.ts=b 1.ts=a true");
}

#[test]
fn a_held_series_may_lose_its_complete_files() {
    let folder = Folder::new();
    let program = r#"treatment main() {
        sh('''
            mkdir -p o; echo 1 > o/1.ts; echo 2 > o/2.ts
            if [ $(tally runs) = 1 ]; then hold seen; else until [ $(stat -c %h o/1.ts) = 2 ]; do sleep 0.01; done; fi
            rm o/1.ts
        ''', emit: ["o/*.ts"], cache_folders: ["o"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()
    }"#;
    folder.write("p.flow", program);
    for _ in 0..2 {
        assert_eq!(folder.start_file("p.flow", "--scratch scratch").succeeds().text(), "1\n2\n");
    }
}

#[test]
fn a_file_that_was_opened_before_its_folder_was_watched_is_not_complete() {
    let call = r#"sh('''
        mkdir new; exec 3> new/1.ts 4> new/2.ts; mv new o
        until [ $(stat -c %h o/2.ts) = 2 ]; do sleep 0.01; done; sleep 0.2; echo one >&3; echo two >&4
    ''', emit: ["o/*.ts"])"#;
    assert_eq!(given(call), "o/1.ts=one o/2.ts=two true");
}

#[test]
fn a_file_that_came_and_went_in_a_new_folder_while_the_engine_was_paused_is_not_missed() {
    for (rest, status) in
        [("rm o/a/1.ts; echo 3 > o/a/3.ts", "failed"), ("rm -r o", "failed"), ("rm o/a/tmp", "succeeded")]
    {
        let body = format!(
            r#"sh('''
                hold start; mkdir -p o/a; echo 1 > o/a/1.ts; echo 2 > o/a/2.ts; touch o/a/tmp
                stat -c %i o/a > "$LC_TEST_FOLDER/inode"; hold watched; {rest}; tally done
            ''', emit: ["o/*/*.ts"]).files | each(it => it.data) | stdout()"#
        );
        let folder = Folder::new();
        let mut run = folder.start_body(&body, "--lease 10m");
        run.until_held("start", 1);
        let guard = guard_of(run.pid()).unwrap();
        folder.signal(run.pid(), Signal::STOP);
        folder.release("start");
        run.until_held("watched", 1);
        let watch = format!(" ino:{:x} ", folder.text("inode").trim().parse::<u64>().unwrap());
        wait_until("the guard had listed the folder", || {
            let all = std::fs::read_dir(format!("/proc/{guard}/fdinfo")).unwrap().flatten();
            all.filter_map(|it| std::fs::read_to_string(it.path()).ok()).any(|it| it.contains(&watch))
                && std::fs::read_to_string(format!("/proc/{guard}/stat")).unwrap().contains(") S ")
        });
        folder.release("watched");
        run.until_held("done", 1);
        folder.signal(run.pid(), Signal::CONT);
        let ended = run.ends(status);
        match status {
            "failed" => _ = ended.assert_says(".ts` was removed or renamed too soon"),
            _ => assert_eq!(ended.text(), "1\n2\n"),
        }
    }
}

#[test]
fn a_folder_that_is_being_unpacked_comes_with_its_last_mode() {
    for (mode, last) in [("700", "755"), ("755", "555")] {
        let body = format!(
            r#"let made = sh('''
                for n in 1 2 3; do touch -d @1000 $n.ts; done; mkdir -m {mode} o; cp -p [123].ts o
                until [ $(stat -c %h o/3.ts) = 2 ]; do sleep 0.01; done; sleep 0.3; chmod {last} o
            ''', emit: ["o/*.ts"])
            exec(["stat", "-c", "%a", "o"], files: made.files | take(1)) | stdout()"#
        );
        assert_eq!(Folder::new().start_body(&body, "").succeeds().text().trim(), last);
    }
}

#[test]
fn a_copied_file_comes_with_the_first_that_is_written_after_it() {
    let body = r#"sh('''
        echo 1 > 1.ts; touch -d @1000 1.ts; mkdir o; cp -p 1.ts o; echo 2 > o/2.ts; echo 3 > o/3.ts; hold seen
    ''', emit: ["o/*.ts"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "1\n2\n3\n");
}

#[test]
fn a_file_that_is_only_moved_into_a_new_folder_is_not_held_nor_is_a_live_commands_copy() {
    for (date, options) in [(":", ""), ("touch -d @1000 t", ", live: true")] {
        let body = format!(
            r#"sh('''
                for n in 1 2; do echo $n > t; {date}; sleep 0.05; mkdir -p o/$n; mv t o/$n/a.ts; done; hold seen
            ''', emit: ["o/*/*.ts"]{options}).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#
        );
        assert_eq!(printed(&body), "1\n2\n");
    }
}

#[test]
fn copies_that_were_held_come_when_the_command_times_out() {
    let call = r#"sh('''
        echo 1 > 1.ts; echo 2 > 2.ts; touch -d @1000 *.ts; mkdir o; cp -p *.ts o; hold never
    ''', emit: ["o/*.ts"], timeout: 5s)"#;
    assert_eq!(given(call), "o/1.ts=1 false");
}

#[test]
fn a_daemon_or_a_status_of_255_casts_no_doubt_on_files_that_were_closed_late() {
    for (first, status) in [("sleep 600 > log < /dev/null &", 1), ("", 255)] {
        let script = format!("{first} exec 3> 1.ts 4> 2.ts; echo whole >&3; exec 3>&-; exit {status}");
        assert_eq!(given(&format!("sh('''{script}''', emit: [\"*.ts\"])")), "1.ts=whole false");
    }
}

#[test]
fn a_file_may_appear_in_a_folder_that_has_just_been_renamed() {
    let body = r#"sh('''
        mkdir a z; echo 2 > z/2.ts; until [ $(stat -c %h z/2.ts) = 2 ]; do sleep 0.01; done
        hold start; mv a b; echo 1 > b/1.ts; tally done
    ''', emit: ["*/*.ts"]).files | each(it => it.data) | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "--lease 10m");
    run.until_held("start", 1);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("start");
    run.until_held("done", 1);
    folder.signal(run.pid(), Signal::CONT);
    assert_eq!(run.succeeds().text(), "1\n2\n");
}

/// Waits until the engine follows the process that runs this.
const FOLLOWED: &str = r#"until grep -qs "^Pid:.$$\$" /proc/$ENGINE/fdinfo/* || ((SECONDS > 30)); do sleep 0.01; done"#;

/// Only Linux 6.15 and later tell how another's child has ended.
fn can_follow_writers() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    Vec::from_iter(release.split(['.', '-']).take(2).map(|part| part.trim().parse::<u32>().unwrap())) >= vec![6, 15]
}

#[test]
fn a_file_whose_writer_was_killed_is_not_given_whatever_the_status() {
    for (end, rest, expected) in [
        ("kill -9 $$", "exit 2", "2.ts=two false"),
        ("kill -SEGV $$", "sleep 0.5; echo four > 4.ts; exit 1", "2.ts=two 3.ts=three false"),
        ("kill -9 $$", "true", "1.ts=one 2.ts=two 3.ts=three true"),
        ("exit 1", "exit 2", "1.ts=one 2.ts=two false"),
    ] {
        let followed = if can_follow_writers() { FOLLOWED } else { return };
        let call = format!(
            r#"sh('''
                export ENGINE=$(cut -d' ' -f4 /proc/$PPID/stat)
                bash -c 'exec 3> 1.ts; echo one >&3; echo two > 2.ts; echo three > 3.ts; {followed}; {end}' || :
                {rest}
            ''', emit: ["*.ts"])"#
        );
        assert_eq!(given(&call), expected, "{end}; {rest}");
    }
}

#[test]
fn the_statuses_by_which_xargs_and_timeout_report_a_kill_count_as_one() {
    for status in [124, 125] {
        let call = format!("sh('''exec 3> 1.ts 4> 2.ts; echo half >&3; exit {status}''', emit: [\"*.ts\"])");
        assert_eq!(given(&call), "false");
    }
}

#[test]
fn a_link_does_not_hold_up_its_series() {
    for (link, content) in [("ln part 1.ts", "one "), ("ln part 1.ts; rm part", "one "), (": > e; ln e 1.ts; rm e", "")]
    {
        let script = format!("echo one > part; {link}; echo two > 2.ts; echo three > 3.ts");
        assert_eq!(
            given(&format!("sh('''{script}; exit 1''', emit: [\"*.ts\"])")),
            format!("1.ts={content}2.ts=two false")
        );
    }
    let body = r#"sh('''
        ln -s elsewhere 1.ts; : > e; ln e 2.ts; exec 3> part; ln part 3.ts; echo > 4.ts
        hold 2.ts; echo late >&3; exec 3>&-; hold 3.ts
    ''', emit: ["*.ts"]).files | skip(1) | each(it => it.data | exec(["sh", "-c", "release {it.path}; cat"])) | stdout()"#;
    assert_eq!(printed(body), "late\n\n");
}

#[test]
fn closes_that_the_system_reports_as_one_do_not_hold_up_a_series() {
    let body = r#"sh('''
        echo one > 1.ts; exec 3< 1.ts; : > other; exec 4< 1.ts; hold start
        exec 3<&- 4<&-; echo two > 2.ts; tally closed; hold seen
    ''', emit: ["*.ts"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "--lease 10m");
    run.until_held("start", 1);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("start");
    run.until_held("closed", 1);
    folder.signal(run.pid(), Signal::CONT);
    assert_eq!(run.succeeds().text(), "one\ntwo\n");
}

#[test]
fn a_complete_file_may_be_dated_back_but_not_filled_again_under_another_name() {
    for (change, status) in [("touch -h -d @0 *.c", "succeeded"), ("mv 1.c spare; cp -p old spare", "failed")] {
        // The series that stays empty holds `1.c` back until the end.
        let body = format!(
            r#"sh('''
                echo x > old; touch -d @0 old; echo 1 > 1.c; echo 2 > 2.c; : > 1.a; : > 2.a; hold seen; {change}
            ''', emit: ["*.a", "*.none", "*.c"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#
        );
        let ended = Folder::new().start_body(&body, "").ends(status);
        assert!(status == "failed" || ended.text() == "1\n2\n");
    }
}

#[test]
fn a_file_whose_opens_were_not_all_reported_is_not_complete_while_it_is_written() {
    let finish = "echo rest >&3; exec 3>&-";
    for opening in ["exec 3>> 1.ts 4>> 1.ts 4>&-; : > 2.ts", "exec 3> part; mv part 1.ts; : > 2.ts"] {
        let seen = "until [ $(stat -c %h 2.ts) = 2 ]; do sleep 0.01; done; sleep 0.3";
        let again = "exec 5>> 3.ts 6>> 3.ts; : > 4.ts; exec 6>&-; echo a >> 3.ts; echo b >&5; exec 5>&-";
        for (paused, after) in [(again, format!("{seen}; {finish}")), (finish, again.into())] {
            let body = format!(
                r#"sh('''hold start; {opening}; echo half >&3; {paused}; tally done; hold go; {after}''', emit: ["*.ts"]).files
                    | each(it => it.data) | stdout()"#
            );
            let folder = Folder::new();
            let mut run = folder.start_body(&body, "--lease 10m");
            run.until_held("start", 1);
            folder.signal(run.pid(), Signal::STOP);
            folder.release("start");
            run.until_held("done", 1);
            folder.signal(run.pid(), Signal::CONT);
            folder.release("go");
            assert_eq!(run.succeeds().text(), "half\nrest\na\nb\n", "{opening}; {paused}");
        }
    }
}

#[test]
fn a_killed_helper_casts_no_doubt_on_a_file_that_its_job_has_finished() {
    let followed = if can_follow_writers() { FOLLOWED } else { ":" };
    let call = format!(
        r#"sh('''
            export ENGINE=$(cut -d' ' -f4 /proc/$PPID/stat)
            {{ sleep 600 & echo two > 2.ts; {followed}; sleep 0.3; kill $!; wait $! || :; echo one; }} > 1.ts; exit 1
        ''', emit: ["*.ts"])"#
    );
    assert_eq!(given(&call), "1.ts=one false");
}

#[test]
fn a_recorder_may_stop_each_writer_by_a_kill_once_the_next_has_started() {
    let body = r#"sh('''
        for ((n = 1; ; n++)); do
            { echo $n; exec sleep 600; } > $n.ts & until [ -s $n.ts ]; do sleep 0.01; done
            sleep 0.3; [ -z "$old" ] || { kill $old; wait $old || :; sleep 0.1; }; old=$!
        done
    ''', emit: ["*.ts"], check: false).files | take(3) | each(it => it.data) | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "--timeout 60s").succeeds().text(), "1\n2\n3\n");
}

#[test]
#[ignore = "needs root and nftables"]
fn a_file_that_came_and_went_in_a_new_folder_while_the_guard_was_paused_too_is_not_missed() {
    let one_process =
        r#"python3 -c "import os; os.mkdir('o/b'); open('o/b/1.ts', 'w'); os.remove('o/b/1.ts'); os.rmdir('o/b')""#;
    for (rest, status) in [
        ("rm o/a/1.ts; echo 3 > o/a/3.ts", "failed"),
        ("rm -r o", "failed"),
        (one_process, "failed"),
        ("rm o/a/tmp", "succeeded"),
        ("mkdir o/b; mv o/b elsewhere; touch elsewhere/1.ts; rm -r elsewhere", "succeeded"),
    ] {
        let body = format!(
            r#"sh('''
                hold start; mkdir -p o/a; echo 1 > o/a/1.ts; echo 2 > o/a/2.ts; touch o/a/tmp; {rest}; tally done
            ''', emit: ["o/*/*.ts"]).files | each(it => it.data) | stdout()"#
        );
        isolated(|namespace, folder| {
            // Other tests could fill the queue of a disk that they share.
            namespace.mount_small_disk(folder, "own", 64);
            let mut run = folder.start_body(&body, "--lease 10m --scratch own");
            run.until_held("start", 1);
            let both = [run.pid(), guard_of(run.pid()).unwrap()];
            both.iter().for_each(|&pid| folder.signal(pid, Signal::STOP));
            folder.release("start");
            run.until_held("done", 1);
            both.iter().for_each(|&pid| folder.signal(pid, Signal::CONT));
            let ended = run.ends(status);
            match status {
                "failed" => _ = ended.assert_says(".ts` was removed or renamed too soon"),
                _ => assert_eq!(ended.text(), "1\n2\n"),
            }
        });
    }
}

#[test]
fn a_file_that_has_been_given_may_not_be_cut_or_written_under_another_name() {
    for (change, status) in [
        (r#"python3 -c "import os; os.truncate('1.ts', 1)""#, "failed"),
        ("ln 1.ts other; echo more >> other", "failed"),
        ("ln 1.ts other; chmod u+r other; touch -h 1.ts", "succeeded"),
        ("mv 1.ts other; echo more >> other", "succeeded"),
    ] {
        let body = format!(
            r#"sh('''
                echo 1 > 1.ts; echo 2 > 2.ts; hold seen; until [ $(stat -c %h 1.ts) = 1 ]; do sleep 0.01; done; {change}
            ''', emit: ["*.ts"]).files | each(it => it.data | sh('''release seen; cat''')) | stdout()"#
        );
        let ended = Folder::new().start_body(&body, "").ends(status);
        match status {
            "failed" => _ = ended.assert_says("`1.ts` was changed after it was complete"),
            _ => assert_eq!(ended.text(), "1\n2\n"),
        }
    }
}
