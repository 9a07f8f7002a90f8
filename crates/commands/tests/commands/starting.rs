//! What a command starts with, and its status.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandOutput, CommandSpec};
use std::collections::BTreeMap;

#[test]
fn statuses_are_checked_against_the_accepted_ones() {
    let bench = Bench::new();
    for (script, check, expected) in [
        ("exit 3", Some(vec![0]), Rejected(3)),
        ("exit 3", Some(vec![0, 3]), Accepted(3)),
        ("kill -TERM $$", None, Accepted(143)),
        ("kill -KILL 0", Some(vec![0]), Killed),
        ("exit 137", Some(vec![0]), Rejected(137)),
    ] {
        assert_eq!(bench.run(CommandSpec { check, ..sh(script) }, vec![]).0, expected);
    }
}

#[test]
fn the_folder_is_private_empty_and_removed() {
    let bench = Bench::new();
    let script = r#"touch "$HOME/a" "$TMPDIR/b"; ls -A; stat -c %a ..; mkdir -p x/y; chmod 0 x; dirname "$PWD""#;
    let stdout = bench.run(sh(script), vec![]).1.stdout();
    let folder = std::path::Path::new(stdout.strip_prefix("700\n").unwrap().trim_end());
    assert!(folder.starts_with(bench.scratch.path()));
    wait_until("the folder is removed", || !folder.exists());
}

#[test]
fn only_the_stated_environment_is_inherited() {
    let env = vec![("GIVEN".into(), "a b=$c".into()), ("TZ".into(), "Asia/Tokyo".into())];
    let stdout = Bench::new().run(CommandSpec { env, ..exec(&["env"]) }, vec![]).1.stdout();
    let seen: BTreeMap<_, _> = stdout.lines().filter_map(|line| line.split_once('=')).collect();
    assert_eq!((seen["GIVEN"], seen["TZ"]), ("a b=$c", "Asia/Tokyo"));
    assert_eq!(seen["PATH"], std::env::var("PATH").unwrap());
    assert!(std::env::var("CARGO_PKG_NAME").is_ok() && !seen.contains_key("CARGO_PKG_NAME"));
}

#[test]
fn no_descriptor_is_inherited_and_stdin_is_the_null_device() {
    let leak = ["sh", "-c", r#"exec "$@" 7</dev/null"#, "sh"].map(Into::into);
    let bench = Bench::with(&std::env::temp_dir(), PATIENCE, [&leak[..], &this_binary("support::guard")].concat());
    let (outcome, record) = bench.run(sh("test /dev/stdin -ef /dev/null; cat; ls /proc/$$/fd"), vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "0\n1\n2\n"));
}

#[test]
fn no_signal_is_blocked_or_ignored_because_it_is_in_the_engine() {
    let deaf = ["env", "--block-signal=TERM,CHLD", "--ignore-signal=ALRM,XFSZ"].map(Into::into);
    let bench = Bench::with(&std::env::temp_dir(), PATIENCE, [&deaf[..], &this_binary("support::guard")].concat());
    // With a lease the guard wakes by itself, so that this can't hang.
    bench.runner.extend_lease(offshoot_os::now() + 2 * PATIENCE);
    let stdout = bench.run(exec(&["grep", "-E", "Sig(Blk|Ign)", "/proc/self/status"]), vec![]).1.stdout();
    // The C library keeps two signals after the first 31 for itself.
    let ordinary = |line: &str| u64::from_str_radix(&line[8..], 16).unwrap() & 0x7fff_ffff;
    assert_eq!(stdout.lines().map(ordinary).collect::<Vec<_>>(), [0, 0]);
}

#[test]
fn a_script_that_an_editor_has_spoilt_says_so() {
    let (bench, folder) = (Bench::new(), tempfile::tempdir().unwrap());
    for (index, (text, cause)) in [
        ("\u{feff}#!/bin/sh -e\nfalse\ntrue\n", "byte order mark"),
        ("#!/bin/sh\r\ntrue\r\n", "CRLF"),
        ("#!/usr/bin/env sh\r\ntrue\r\n", "CRLF"),
    ]
    .into_iter()
    .enumerate()
    {
        let script = folder.path().join(index.to_string());
        std::fs::write(&script, text).unwrap();
        offshoot_os::set_file_mode(&script, 0o755).unwrap();
        let message = bench.failure(exec(&[script.to_str().unwrap()]), vec![]);
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn what_cannot_start_says_why() {
    let bench = Bench::new();
    for (spec, cause) in [
        (exec(&["no-such-program"]), "PATH"),
        (exec(&[]), "no program"),
        (exec(&["echo", "a\0"]), "zero byte"),
        (exec(&["echo", &"a".repeat(3 << 20)]), "too long"),
        (CommandSpec { keep: vec!["../*".into()], ..sh("true") }, "leaves its folder"),
        (CommandSpec { pipes: vec!["../p".into()], ..sh("true") }, "name of a pipe"),
    ] {
        let message = bench.failure(spec, vec![]);
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn a_held_command_starts_only_when_it_is_let() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    for id in [1, 2] {
        bench.runner.spawn(id, CommandSpec { held: true, files: true, ..notes.sh(r#"echo ran >> "$NOTES/ran""#) });
        assert!(bench.events.recv_timeout(std::time::Duration::from_millis(100)).is_err());
        bench.runner.end_input(id, 0);
        assert_eq!(bench.next(), CommandEvent::Ready);
    }
    bench.runner.kill(1);
    bench.runner.go(2);
    assert_eq!(bench.next(), CommandEvent::Finished(Accepted(0)));
    bench.runtime.block_on(bench.runner.shutdown(true));
    assert_eq!(notes.read("ran"), "ran");
}

#[test]
fn a_guard_that_cannot_start_is_the_engines_trouble() {
    for guard in ["no-such-program", "false"] {
        let bench = Bench::with(&std::env::temp_dir(), PATIENCE, vec![guard.into()]);
        assert!(matches!(bench.run(sh("true"), vec![]).0, Trouble(why) if why.contains("guard")));
    }
}

#[test]
fn many_commands_run_at_once_and_keep_their_own_streams() {
    const COUNT: u64 = 300;
    offshoot_os::raise_open_file_limit().unwrap();
    let bench = Bench::new();
    for id in 0..COUNT {
        bench.runner.spawn(id, CommandSpec { stdin: true, ..exec(&["cat"]) });
        bench.runner.feed(id, 0, data(id.to_string()));
        bench.runner.read(id, CommandOutput::Stdout, READ_BYTES);
    }
    for _ in 0..2 * COUNT {
        match bench.events.recv_timeout(PATIENCE).unwrap() {
            (id, CommandEvent::Output { pieces, .. }) => assert_eq!(pieces, data(id.to_string())),
            (_, event) => assert_eq!(event, CommandEvent::Fed { input: 0 }),
        }
    }
    (0..COUNT).for_each(|id| bench.runner.end_input(id, 0));
    (0..COUNT).for_each(|_| assert_eq!(bench.next(), CommandEvent::Finished(Accepted(0))));
}

#[test]
fn a_script_is_strict_and_has_no_pipe_for_a_missing_input() {
    for script in [
        "yes | tee >(head -1 > /dev/null) | tail -1 > /dev/null",
        "cat <(sh -c 'kill $$')",
        "echo > >(cat > /dev/null; exec setsid sleep 600 < /dev/null >&2)",
        "test -p /dev/stdin",
    ] {
        let plain = format!("true | ({script})");
        assert_eq!(Bench::new().run(exec(&["bash", "-c", &plain]), vec![]).0, Accepted(0), "{script}");
        let bench = Bench::with_grace(std::time::Duration::from_secs(3));
        let outcome = bench.run(CommandSpec { scripts: vec![0], ..exec(&[script]) }, vec![]).0;
        assert_ne!(outcome, Accepted(0), "{script}");
    }
}

#[test]
fn no_command_finds_a_trace_of_an_earlier_one() {
    let bench = Bench::new();
    for trace in [":", "touch a", "touch ~/a", "touch \"$TMPDIR/a\"", "touch ../a", "chmod 755 ~", "rmdir ~", ":"] {
        for _ in 0..4 {
            let (outcome, record) = bench.run(sh(&format!("find .. -printf '%m %P,\\n' | sort; {trace}")), vec![]);
            assert_eq!(
                (outcome, record.stdout().as_str()),
                (Accepted(0), "700 ,\n700 home,\n700 tmp,\n700 work,\n"),
                "{trace}"
            );
        }
    }
}

/// A guard forks for its first command, and may start later ones in another way.
#[test]
fn a_later_command_starts_as_the_first_does() {
    use std::os::unix::fs::PermissionsExt;
    let (folder, used) = (tempfile::tempdir().unwrap(), Bench::new());
    for (name, mode) in [("closed", 0o644), ("open", 0o755)] {
        let path = folder.path().join(name).join("tool");
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        std::fs::write(&path, "echo $# words").unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
    }
    let tool_in = |names: &[&str]| {
        let path = Vec::from_iter(names.iter().map(|name| format!("{}/{name}", folder.path().display()))).join(":");
        CommandSpec { env: vec![("PATH".into(), path.into())], ..exec(&["tool", "a b", ""]) }
    };
    let surroundings = r#"test /dev/stdin -ef /dev/null; ls /proc/$$/fd; basename "$PWD"; env | cut -d= -f1
        cat /proc/$$/oom_score_adj /proc/$PPID/oom_score_adj; grep -c offshoot- /proc/$$/cgroup || true
        test "$(cut -d' ' -f5,6 /proc/$$/stat)" = "$$ $$" && grep -c "file locks *[0-9]" /proc/$$/limits"#;
    let specs = [
        (sh(surroundings), true),
        (exec(&["grep", "-cE", r"Sig(Blk|Ign):.*0{7}$", "/proc/self/status"]), true),
        (tool_in(&["absent", "closed", "open"]), true),
        (tool_in(&["closed", "absent"]), false),
        (tool_in(&["absent"]), false),
    ];
    used.run(exec(&["true"]), vec![]);
    for (spec, starts) in specs {
        let [first, later] =
            [&Bench::new(), &used].map(|it| it.run(spec.clone(), vec![])).map(|(outcome, it)| (outcome, it.stdout()));
        assert_eq!(first.0 == Accepted(0), starts, "{first:?}");
        assert_eq!(first, later);
    }
}
