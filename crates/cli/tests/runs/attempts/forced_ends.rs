//! An end that was forced is never a result.

use crate::support::namespace::isolated;
use crate::support::processes::{Signal, children};
use crate::support::*;

fn tree(pid: u32) -> Vec<u32> {
    [pid].into_iter().chain(children(pid).into_iter().flat_map(tree)).collect()
}

#[test]
fn a_command_that_is_signalled_with_its_engine_runs_again() {
    for (start, options) in [("trap 'exit 0' TERM", ""), (":", ""), (":", ", check: false")] {
        let script = format!("{start}; echo first; if [ $(tally runs) = 1 ]; then hold first & wait $!; fi; echo last");
        let folder = Folder::new();
        let mut run =
            folder.start_body(&format!("sh('''{script}'''{options}) on engine() | write(\"out\")"), "--delay 1..1");
        run.until_held("first", 1);
        tree(run.engine_at(1).pid).into_iter().for_each(|pid| _ = folder.try_signal(pid, Signal::TERM));
        run.succeeds();
        assert_eq!(folder.text("out"), "first\nlast\n", "{start}{options}");
    }
}

#[test]
fn a_reader_in_another_process_group_sees_no_end_when_engine_and_guard_are_killed() {
    let body = r#"sh('''echo half; hold rest''') | sh('''
        timeout 600 sh -c 'echo $$ > "$LC_TEST_FOLDER/reader"; read line; tally read; cat; tally ended'; echo done
    ''') on engine()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "--attempts 1");
    run.until_held("read", 1);
    let (engine, reader) = (run.engine_at(1).pid, folder.text("reader").trim().parse().unwrap());
    folder.signal(engine, Signal::STOP);
    children(engine).into_iter().chain([engine]).for_each(|pid| folder.kill(pid));
    wait_until("the reader was gone", || !folder.is_alive(reader));
    assert_eq!(folder.tally("ended"), 0);
}

#[test]
#[ignore = "needs root"]
fn a_failure_on_a_full_scratch_disk_is_never_caught() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 8);
        let body = r#"
            let tests = try { sh('''head -c 10000000 /dev/zero > work.tmp''') }
            "{tests.ok}" | bytes() | write("out")"#;
        let ended = folder.start_body(body, "--scratch disk/scratch").ends("over_limit");
        ended.assert_says("scratch disk");
        namespace.resize_disk(folder, "disk", 32);
        folder.resume(&ended.state, "").succeeds();
        assert_eq!(folder.text("out"), "true");
    });
}

#[test]
fn a_service_that_had_to_be_killed_fails_a_command_that_gives_files() {
    let command = r#"sh(''':''', keep: ["dump"], services: (db: (
        run: '''trap 'echo half > dump; hold never' TERM; touch dump; while :; do sleep 0.05 || :; done''',
        ready: '''test -e dump''')))"#;
    let folder = Folder::new();
    let run = folder.start_body(&format!("{command}.files | write_files(\"out\")"), "--grace 1s");
    run.ends("failed").assert_says("its service `db` was still running");
    assert!(!folder.has("out/dump"));
    folder.start_body(command, "--grace 1s").succeeds();
}

#[test]
fn a_caught_command_gives_its_files_whatever_made_it_fail() {
    for (script, missing) in [("release crash; hold never", "report"), (":", "missing")] {
        let body = format!(
            r#"let tests = try {{ sh('''echo 41 > report; {script}''', keep: ["report", "{missing}"],
                services: (db: (run: '''hold crash; exit 3''', ready: ''':'''))) }}
            concat("{{tests.ok}} " | bytes(), tests.files | each(it => it.data)) | stdout()"#
        );
        assert_eq!(Folder::new().start_body(&body, "").succeeds().text(), "false 41\n");
    }
}

#[test]
fn a_later_step_finds_no_named_pipe_to_wait_at() {
    let body = r#"steps((first: ["true"], second: '''test ! -e video'''), pipes: (video: "hello" | bytes()))"#;
    Folder::new().start_body(body, "").succeeds();
}

#[test]
#[ignore = "needs root"]
fn a_full_scratch_disk_is_blamed_though_the_command_has_tidied_up() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 8);
        let body = r#"
            let tests = try { sh('''trap 'rm work.tmp' EXIT; LC_ALL=C head -c 10000000 /dev/zero > work.tmp''') }
            "{tests.ok}" | bytes() | write("out")"#;
        folder.start_body(body, "--scratch disk/scratch").ends("over_limit").assert_says("scratch disk");
    });
}

#[test]
#[ignore = "needs root"]
fn a_scratch_disk_that_was_filling_up_is_blamed_though_the_command_says_nothing() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 32);
        let check = |script: &str| {
            let body = format!(r#"let tests = try {{ sh('''{script}''') }}; "{{tests.ok}}" | bytes() | stdout()"#);
            folder.start_body(&body, "--scratch disk/scratch")
        };
        // Its last write is one that no look can see, since it takes no room.
        let fill = "trap 'rm work.*' EXIT; fallocate -l 30M work.1; sleep 2; fallocate -l 30M work.2 2> /dev/null";
        check(fill).ends("over_limit").assert_says("scratch disk");
        check("fallocate -l 60M work 2> /dev/null").ends("over_limit").assert_says("less than the reserve of 1 GiB");
        assert_eq!(check("fallocate -l 30M work").succeeds().text(), "true");
        namespace.resize_disk(folder, "disk", 1024 + 32);
        // Only a look while it runs sees that the reserve is used.
        check("fallocate -l 60M work; sleep 2; rm work; false").ends("over_limit").assert_says("scratch disk");
        for own_failure in [
            "fallocate -l 30M work; sleep 0.5; false",
            "fallocate -l 2M work; sleep 0.5; rm work; false",
            "fallocate -l 18M work; sleep 2; rm work; false",
        ] {
            assert_eq!(check(own_failure).succeeds().text(), "false");
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_failure_counts_only_on_a_disk_with_the_room_that_its_step_asks_for() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 2048 + 16);
        let failing = |disk| format!("sh('''fallocate -l 32M own; false''') on engine(disk: {disk})");
        try_on_disk(folder, &failing("3GiB")).ends("over_limit").assert_says("less than its `disk` of 3072 MiB");
        assert_eq!(try_on_disk(folder, &failing("2GiB")).succeeds().text(), "false");
    });
}

/// Runs a call in a `try`, with its scratch folder in `disk`.
fn try_on_disk<'f>(folder: &'f Folder, call: &str) -> Run<'f> {
    let body = format!(r#"let tests = try {{ {call} }}; "{{tests.ok}}" | bytes() | stdout()"#);
    folder.start_body(&body, "--scratch disk/scratch")
}

#[test]
#[ignore = "needs root"]
fn a_full_scratch_disk_is_blamed_for_a_worker_or_a_service_only_if_it_lacked_its_reserve() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 32);
        let fill = "LC_ALL=C fallocate -l 60M big";
        for call in [
            format!(r#""1" | bytes() | sh('''read line; {fill}''', worker: true)"#),
            format!(
                r#""1" | bytes() | sh('''read line; echo "${{line%%,*}}, \"error\": \"$({fill} 2>&1)\"}}"; read line''', worker: true)"#
            ),
            format!("sh(''':''', services: (db: (run: '''{fill}''', ready: '''false''')))"),
        ] {
            namespace.resize_disk(folder, "disk", 32);
            try_on_disk(folder, &call).ends("over_limit").assert_says("scratch disk");
            namespace.resize_disk(folder, "disk", 1024 + 32);
            let words_alone = call.replace(fill, "env printf 'No space left on device%d' x");
            assert_eq!(try_on_disk(folder, &words_alone).succeeds().text(), "false");
        }
        let own_failure = r#""1" | bytes() | sh('''read line; exit 1''', worker: true)"#;
        assert_eq!(try_on_disk(folder, own_failure).succeeds().text(), "false");
    });
}

#[test]
#[ignore = "needs root"]
fn a_scratch_disk_that_ran_out_of_inodes_is_blamed() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 4096);
        shell(folder, "mount -o remount,nr_inodes=500 disk");
        let fill = "sh('''trap 'rm *' EXIT; LC_ALL=C touch {1..600}''')";
        try_on_disk(folder, fill).ends("over_limit").assert_says("scratch disk");
        shell(folder, "mount -o remount,nr_inodes=33268 disk");
        let dip = "sh('''touch {1..600}; sleep 2; rm *; false''')";
        try_on_disk(folder, dip).ends("over_limit").assert_says("inodes free");
        assert_eq!(try_on_disk(folder, "sh('''touch {1..100}; false''')").succeeds().text(), "false");
    });
}

#[test]
#[ignore = "needs root"]
fn a_substitution_that_fails_on_a_full_disk_fails_its_script() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 8);
        for script in ["cat <(cat /dev/zero > big); rm big; tally went_on", "echo > >(cat; cat /dev/zero > big)"] {
            try_on_disk(folder, &format!("sh('''{script}''')")).ends("over_limit").assert_says("scratch disk");
        }
        assert_eq!(folder.tally("went_on"), 0);
    });
}

#[test]
#[ignore = "needs root"]
fn a_scratch_disk_that_has_died_is_blamed() {
    isolated(|_, folder| {
        shell(folder, "mkdir disk; truncate -s 320M image; mkfs.xfs -q image; mount -o loop image disk");
        let mut run = try_on_disk(folder, "sh('''hold go; echo > result''')");
        run.until_held("go", 1);
        shell(folder, "xfs_io -x -c shutdown disk");
        folder.release("go");
        let ended = run.exits();
        assert!(ended.status != "succeeded", "{}", ended.text());
        ended.assert_says("scratch");
    });
}

fn shell(folder: &Folder, script: &str) {
    assert!(folder.command("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

#[test]
fn a_command_that_keeps_killing_itself_or_its_guard_fails_the_run() {
    for (victim, starts, message) in [("$PPID", 20, "lost it too often"), ("$$", 5, "SIGKILL has ended it")] {
        let folder = Folder::new();
        let script = format!("[ $(tally starts) -lt 30 ] || exit 0; kill -9 {victim}; hold never");
        let body = format!(
            r#"let it = try {{ sh('''{script}''') }}
            "{{it.ok}}" | bytes() | stdout()"#
        );
        folder.start_body(&body, "--lease 1h").ends("failed").assert_says(message);
        assert_eq!(folder.tally("starts"), starts);
    }
}

/// Its four kills leave it four losses, which saves many pauses.
#[test]
fn pauses_of_the_root_never_use_up_the_losses_of_its_command() {
    let body = r#"sh('''
        [ $(tally starts) -gt 4 ] || kill -9 $$
        echo $$ >> "$LC_TEST_FOLDER/pids"; hold work; echo whole
    ''') | write("out")"#;
    let folder = Folder::new();
    folder.write("pids", "");
    let running = || folder.text("pids").lines().flat_map(str::parse).find(|&pid| folder.is_alive(pid));
    let mut run = folder.start_body(body, "--lease 2s");
    for _ in 0..4 {
        let command = run.wait_for("the command ran", |_| running());
        folder.signal(run.pid(), Signal::STOP);
        wait_until("its guard had killed it", || !folder.is_alive(command));
        folder.signal(run.pid(), Signal::CONT);
    }
    folder.release("work");
    run.succeeds();
    assert_eq!(folder.text("out"), "whole\n");
}

#[test]
fn a_command_under_which_the_root_always_stands_still_fails_the_run() {
    let folder = Folder::new();
    folder.write("pids", "");
    let running = || folder.text("pids").lines().flat_map(str::parse).find(|&pid| folder.is_alive(pid));
    let mut run = folder.start_body(r#"sh('''echo $$ >> "$LC_TEST_FOLDER/pids"; hold work''')"#, "--lease 500ms");
    for _ in 0..50 {
        wait_until("the command ran or the run ended", || running().is_some() || run.has_ended());
        let Some(command) = running().filter(|_| folder.try_signal(run.pid(), Signal::STOP)) else { continue };
        wait_until("its guard had killed it", || !folder.is_alive(command));
        folder.try_signal(run.pid(), Signal::CONT);
    }
    run.ends("failed").assert_says("stood still");
}
