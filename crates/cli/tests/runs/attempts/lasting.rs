//! Commands whose folders outlast them: `cache_folders`, `same_path` and `shared`.

use crate::support::namespace::isolated;
use crate::support::*;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

fn with_program(body: &str) -> Folder {
    let folder = Folder::new();
    folder.write("p.flow", format!("treatment main() {{\n{body}\n}}"));
    folder
}

fn run(folder: &Folder) -> String {
    folder.start_file("p.flow", "--scratch scratch").succeeds().text().into()
}

#[test]
fn folders_are_saved_only_if_every_step_exits_with_0() {
    let folder = with_program(
        r#"steps((build: '''mkdir -p t; ls t; touch t/half; exit 1''', report: ["true"]),
            check: false, cache_folders: ["t"]) | stdout()"#,
    );
    assert_eq!([run(&folder), run(&folder)], ["", ""]);
}

#[test]
fn a_changed_input_is_new_though_it_is_a_hard_link_to_an_unchanged_one() {
    let folder = with_program(
        r#"sh('''mkdir -p t; [ t/app -nt config ] || cp config t/app; cat t/app''',
            files: read_files("in/*"), cache_folders: ["t"]) | stdout()"#,
    );
    folder.write("in/config", "debug");
    folder.write("in/release", "release");
    for (name, seconds) in [("in/config", 100), ("in/release", 200)] {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        fs::File::open(folder.path(name)).unwrap().set_modified(time).unwrap();
    }
    assert_eq!(run(&folder), "debug");
    fs::remove_file(folder.path("in/config")).unwrap();
    fs::hard_link(folder.path("in/release"), folder.path("in/config")).unwrap();
    fs::File::open(folder.path("in/release")).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
    assert_eq!(run(&folder), "release");
}

#[test]
fn a_killed_engines_command_leaves_no_home_in_its_slot() {
    let folder =
        with_program(r#"sh('''echo key > ~/key; echo ~ > "$LC_TEST_FOLDER/home"; hold on''', cache_folders: ["t"])"#);
    let mut run = folder.start_file("p.flow", "--scratch scratch");
    run.until_held("on", 1);
    run.crash();
    folder.assert_no_process_is_left();
    assert!(!Path::new(folder.text("home").trim_end()).exists());
}

#[test]
#[ignore = "needs root"]
fn what_is_left_mounted_in_a_cached_folder_is_neither_saved_nor_changed() {
    isolated(|_, folder| {
        let program = r#"treatment main() {
            sh('''mkdir -p t/m; [ $(tally runs) != 2 ] || { mount --bind "$LC_TEST_FOLDER/mine" t/m; exit 1; }''',
                check: false, cache_folders: ["t"])
        }"#;
        folder.write("p.flow", program);
        folder.write("mine/file", "mine");
        (0..3).for_each(|_| drop(run(folder)));
        assert_eq!(folder.files("mine"), ["file"]);
    });
}

#[test]
fn shared_folders_keep_their_modes_and_go_with_same_path() {
    for options in ["", ", same_path: true"] {
        let folder = with_program(&format!(
            "let tree = read_files(\"in/**\")\nexec([\"stat\", \"-c\", \"%a\", \"private\"], shared: tree{options}) | stdout()"
        ));
        folder.write("in/private/key", "key");
        fs::set_permissions(folder.path("in/private"), fs::Permissions::from_mode(0o700)).unwrap();
        assert_eq!(folder.start_file("p.flow", "--timeout 60s").succeeds().text(), "700\n");
    }
}

#[test]
fn two_runs_that_each_hold_one_steps_path_both_end() {
    let program = r#"treatment main(name: String) {
        let build = sh('''hold build; head -c 100000000 /dev/zero > app''', keep: ["app"], same_path: true)
        let gate = exec(["hold", name])
        sh('''wc -c < app''', files: build.files, after: [gate], same_path: true) | stdout()
    }"#;
    let folder = Folder::new();
    folder.write("p.flow", program);
    let mut first = folder.start_file("p.flow", "name=first --memory 64MiB");
    first.until_held("build", 1);
    folder.release("second");
    let mut second = folder.start_file("p.flow", "name=second --memory 64MiB");
    second.until("its last step started", |events| events.of("command_started").len() == 3);
    wait_until("its build waited", || second.stderr().contains("same_path"));
    ["first", "build"].into_iter().for_each(|name| folder.release(name));
    for ended in [first.exits(), second.exits()] {
        assert_eq!((ended.status.as_str(), ended.text()), ("succeeded", "100000000\n"));
    }
}

#[test]
fn a_wait_for_a_path_that_another_run_has_ends_at_the_deadline() {
    let folder = with_program(r#"sh("hold build", same_path: true)"#);
    let mut first = folder.start_file("p.flow", "");
    first.until_held("build", 1);
    let second = folder.start_file("p.flow", "--deadline 2s").exits();
    assert_eq!(second.status, "over_limit");
    second.assert_says("an attempt of another run has it");
    folder.release("build");
    first.succeeds();
}

#[test]
fn the_lists_of_several_commands_folders_fit_in_memory() {
    let folder = with_program(
        r#"range(6) | each(n => sh('''
            mkdir -p modules/some/package/with/a/long/name; cd $_
            seq -f 'some-module-of-that-package-%07g.js' 40000 | xargs touch
            if [ $(tally made) -ge 6 ]; then release all; fi; hold all
        ''', cache_folders: ["modules"]), width: 6)"#,
    );
    folder.start_file("p.flow", "--scratch scratch --memory 64MiB").succeeds().assert_kept_to(64);
}

#[test]
fn as_many_files_as_memory_allows_come_back_within_it() {
    let folder = with_program(
        r#"sh('''
            mkdir -p modules/some/package/with/a/long/name; cd $_
            ls | wc -l; [ -e last ] || { seq -f 'some-module-of-that-package-%07g.js' 40900; echo last; } | xargs touch
        ''', cache_folders: ["modules"]) | stdout()"#,
    );
    for found in ["0\n", "40901\n"] {
        let ended = folder.start_file("p.flow", "--scratch scratch --memory 64MiB").succeeds();
        ended.assert_kept_to(64);
        assert_eq!(ended.text(), found);
    }
}

/// 200 MiB of `input` are fed to a step that waits, whose disk has less room than that.
fn leaves_room_while_it_waits(disk_mib: usize, input: &str) {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", disk_mib);
        let step = "sh('''hold go; wc -c''', same_path: true, repeatable: true)";
        folder.write("p.flow", format!("treatment main() {{ {input} | {step} | stdout() }}"));
        let mut first = folder.start_file("p.flow", "");
        first.until_held("go", 1);
        let second = folder.start_file("p.flow", "--scratch disk/scratch --spool 16MiB");
        wait_until("it waited", || second.stderr().contains("same_path"));
        keep_up_for(3.0);
        folder.release("go");
        for ended in [first.exits(), second.exits()] {
            assert_eq!((ended.status.as_str(), ended.text()), ("succeeded", "209715200\n"));
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_step_that_waits_for_its_path_leaves_room_on_the_disk() {
    // The run is over its limit as soon as less than the reserve of 1 GiB is free.
    leaves_room_while_it_waits(1024 + 64, "sh('''head -c 200M /dev/zero''', repeatable: true)");
}

#[test]
#[ignore = "needs root"]
fn a_step_that_waits_for_its_path_leaves_room_on_a_disk_without_its_reserve() {
    leaves_room_while_it_waits(64, "random_bytes(200MiB, 1)");
}

#[test]
fn inputs_are_new_under_another_time_zone_or_service() {
    let folder = Folder::new();
    folder.write("in/a", "");
    let program = r#"treatment main(word: String) {
        sh('''mkdir -p t; [ t/made -nt a ] || echo $TZ $(cat word) > t/made; cat t/made''', files: read_files("in/*"),
            services: (tell: (run: ["sh", "-c", "echo {word} > word; exec sleep 600"], ready: ["test", "-s", "word"])), cache_folders: ["t"])
            | stdout()
    }"#;
    folder.write("p.flow", program);
    for (zone, word) in [("UTC0", "a"), ("JST-9", "a"), ("JST-9", "b")] {
        let mut command = folder.command(&crate::places::binary());
        command.args(["run", "p.flow", "--scratch", "scratch", &format!("word={word}")]).env("TZ", zone);
        assert_eq!(String::from_utf8(command.output().unwrap().stdout).unwrap(), format!("{zone} {word}\n"));
    }
}

#[test]
fn a_shared_link_keeps_its_time() {
    let folder = with_program(
        r#"let tree = sh('''touch a; ln -s a link; touch -h -d @1500000000 link''', keep: ["*"]).files
        exec(["stat", "-c", "%Y", "link"], shared: tree) | stdout()"#,
    );
    assert_eq!(run(&folder), "1500000000\n");
}

#[test]
fn an_input_is_not_made_anew_from_a_changed_one_that_has_its_time() {
    for options in ["", ", once: true"] {
        let folder = with_program(&format!(
            r#"sh("mkdir -p t; [ ! rules -nt table ] || cp rules table; cat table",
                files: read_files("in/*"), cache_folders: ["t"]{options}) | stdout()"#
        ));
        for rules in ["old", "new"] {
            for (name, content) in [("in/rules", rules), ("in/table", "shipped")] {
                folder.write(name, content);
                offshoot_os::set_modified(&folder.path(name), 1 << 60).unwrap();
            }
            assert_eq!(run(&folder), "shipped");
        }
    }
}
