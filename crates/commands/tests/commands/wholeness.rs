//! Whoever writes a result, and by whichever way it leaves, it is whole or its command fails.

use crate::support::*;
use offshoot_graph::CommandOutcome::{self, *};
use offshoot_graph::{CommandEvent, CommandOutput, CommandSpec, FileHeader, FileKind, Piece, Service, ServiceProgram};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Kept,
    Pipe,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Writer {
    Job,
    Daemon,
    KillableDaemon,
    Service,
    /// It opens the result anew for its last words.
    ReopeningService,
    ServiceOfTwoSteps,
}

const WRITERS: [Writer; 6] = [
    Writer::Job,
    Writer::Daemon,
    Writer::KillableDaemon,
    Writer::Service,
    Writer::ReopeningService,
    Writer::ServiceOfTwoSteps,
];

/// The writer gives `first` while the command runs, and `last` after that has ended, unless it never gets to that.
fn writing(way: Way, writer: Writer, finishes: bool) -> CommandSpec {
    const WAIT: &str = "touch started; until [ -e begun ]; do sleep .01; done";
    let pause = if finishes { "sleep .2" } else { "sleep 300" };
    let begin = "exec 3>>result; echo first >&3";
    let job = format!("{begin}; touch begun; while kill -0 \\$0; do sleep .01; done; {pause}; echo last >&3");
    let serving = |before: &str, last: &str| {
        let run = format!(
            "touch up; until [ -e started ]; do sleep .01; done; trap '{pause}; {last}; exit 0' TERM; {begin}; {before}
            touch begun; while :; do sleep .05 || :; done"
        );
        let [run, ready] = [run, "[ -e up ]".into()]
            .map(|text| ServiceProgram { argv: exec(&["sh", "-c", &text]).argv, is_script: false });
        let service = Service { name: "s".into(), run, ready, wanted_image: None, image: None };
        CommandSpec { services: vec![service], ..sh(WAIT) }
    };
    let leaving = |prefix: &str| sh(&format!("{prefix} sh -c \"{job}\" $$ </dev/null >/dev/null 2>&1 & {WAIT}"));
    let spec = match writer {
        Writer::Job => leaving(""),
        Writer::Daemon => leaving("setsid"),
        Writer::KillableDaemon => CommandSpec { daemons: true, ..leaving("setsid") },
        Writer::Service => serving("", "echo last >&3"),
        Writer::ReopeningService => serving("exec 3>&-", "echo last >> result"),
        Writer::ServiceOfTwoSteps => CommandSpec { later_steps: vec![sh(":").argv], ..serving("", "echo last >&3") },
    };
    giving(way, spec)
}

fn giving(way: Way, spec: CommandSpec) -> CommandSpec {
    match way {
        Way::Kept => CommandSpec { keep: vec!["result".into()], read: [false, false, true], ..spec },
        Way::Pipe => {
            CommandSpec { output_pipes: vec!["result".into()], pipes_read: vec![true], read: [false; 3], ..spec }
        }
    }
}

fn result_of(bench: &Bench, spec: CommandSpec) -> (CommandOutcome, String) {
    let (runner, is_worker, mut result) = (&bench.runner, spec.worker, Vec::new());
    runner.spawn(1, spec);
    if is_worker {
        runner.feed(1, 0, data("1"));
    }
    runner.read(1, CommandOutput::Files, READ_BYTES);
    runner.read_pipe(1, 0, READ_BYTES);
    loop {
        match bench.next() {
            CommandEvent::Fed { input } => runner.end_input(1, input),
            CommandEvent::Log(_) => runner.log_saved(1),
            CommandEvent::Piped { data, .. } => {
                result.extend(data);
                runner.read_pipe(1, 0, READ_BYTES);
            }
            CommandEvent::Output { output, pieces } => {
                result.extend(pieces.iter().filter(|it| matches!(it, Piece::Data(_))).flat_map(|it| it.parts().1));
                runner.read(1, output, READ_BYTES);
            }
            CommandEvent::Finished(outcome) => return (outcome, String::from_utf8(result).unwrap()),
            _ => {}
        }
    }
}

fn whole() -> (CommandOutcome, String) {
    (Accepted(0), "first\nlast\n".into())
}

fn each_story() -> impl Iterator<Item = (Way, Writer)> {
    [Way::Kept, Way::Pipe].into_iter().flat_map(|way| WRITERS.map(|writer| (way, writer)))
}

#[test]
fn a_writer_that_outlasts_its_command_is_waited_for() {
    let bench = Bench::new();
    let results = each_story().map(|(way, writer)| (way, writer, result_of(&bench, writing(way, writer, true))));
    assert_eq!(Vec::from_iter(results.filter(|(.., result)| *result != whole())), []);
}

#[test]
fn a_writer_that_has_to_be_killed_fails_its_command() {
    let bench = Bench::with_grace(Duration::from_millis(100));
    let outcomes = each_story().map(|(way, writer)| (way, writer, result_of(&bench, writing(way, writer, false)).0));
    let is_named = |outcome: &CommandOutcome| matches!(outcome, Failed(why) if why.contains("was killed"));
    assert_eq!(Vec::from_iter(outcomes.filter(|(.., outcome)| !is_named(outcome))), []);
}

#[test]
fn a_pipe_that_a_stranger_holds_fails_its_command() {
    let (_folder, notes) = notes();
    let spec = giving(Way::Pipe, notes.sh(r#"pwd > "$NOTES/work"; until [ -e "$NOTES/open" ]; do sleep .01; done"#));
    std::thread::scope(|scope| {
        let stranger = scope.spawn(|| {
            let pipe = std::fs::File::create(notes.read("work") + "/result").unwrap();
            notes.write("open");
            pipe
        });
        let (outcome, _) = result_of(&Bench::with_grace(Duration::from_millis(100)), spec);
        assert!(matches!(&outcome, Failed(why) if why.contains("`result` was still open")), "{outcome:?}");
        drop(stranger.join());
    });
}

#[test]
fn a_file_that_a_worker_has_open_when_it_answers_is_waited_for() {
    let answering = |pause: &str| {
        let script = format!(
            r#"read -r line; folder=${{line#*folder\":\"}}; exec 3>"${{folder%%\"*}}/result"; echo first >&3
            echo "${{line%%,*}}, \"result\": 1}}"; sleep {pause}; echo last >&3; exec 3>&-; read -r line"#
        );
        giving(Way::Kept, CommandSpec { worker: true, stdin: true, ..sh(&script) })
    };
    assert_eq!(result_of(&Bench::new(), answering(".5")), whole());
    let (outcome, _) = result_of(&Bench::with_grace(Duration::from_millis(100)), answering("300"));
    assert!(matches!(&outcome, Failed(why) if why.contains("`result` was still open")), "{outcome:?}");
}

fn inputs() -> Vec<Vec<Piece>> {
    let header = FileHeader::new("given/deep/a", FileKind::File, 0o644).to_piece();
    vec![[vec![header], data("old\n"), vec![Piece::FileEnd]].concat()]
}

#[test]
fn a_kept_link_may_lead_to_an_input_folder_only_if_all_in_it_is_input() {
    let bench = Bench::new();
    let linking =
        |script: &str| giving(Way::Kept, CommandSpec { files: true, ..sh(&format!("{script}; ln -s given result")) });
    for script in ["touch given/new", "touch given/deep/new", "echo more >> given/deep/a", "mkdir given/new"] {
        assert!(bench.failure(linking(script), inputs()).contains("is a link to"), "{script}");
    }
    for script in [":", "touch given/new; rm given/new", "chmod +x given/deep/a"] {
        assert_eq!(bench.run(linking(script), inputs()).0, Accepted(0), "{script}");
    }
}

#[test]
fn nothing_is_given_after_a_write_to_a_shared_file_that_keeps_its_outline() {
    let script =
        "a=given/deep/a; cp -p $a old; chmod u+w $a; echo new > $a; chmod u-w $a; touch -r old $a; cp $a result";
    let shared_tree = Some(offshoot_graph::SharedTree { id: 1, is_new: true });
    let spec = giving(Way::Kept, CommandSpec { shared: true, shared_tree, repeatable: true, ..sh(script) });
    let (outcome, record) = Bench::new().run(spec, inputs());
    assert!(matches!(&outcome, Trouble(why) if why.contains("`given/deep/a` has been changed")), "{outcome:?}");
    assert_eq!(record.outputs[2], []);
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_shutdown_that_has_yet_to_reach_the_guard_voids_what_it_cuts_short() {
    let (bench, (_folder, notes)) = (Bench::new(), notes());
    let script = r#"trap 'echo cut; exit 0' TERM
        echo "$(findmnt -nfo TARGET -t cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)" > "$NOTES/group"
        while :; do sleep .05 || :; done"#;
    bench.runner.spawn(1, CommandSpec { repeatable: true, ..notes.sh(script) });
    let group = notes.read("group");
    // Any other group has strangers in it.
    let parent = std::path::Path::new(&group).parent().and_then(|it| it.file_name()).unwrap_or_default();
    assert!(parent.to_string_lossy().starts_with("offshoot-"), "{group}");
    for pid in std::fs::read_to_string(group + "/cgroup.procs").unwrap().lines() {
        _ = offshoot_os::terminate_process(pid.parse().unwrap());
    }
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Lost, ""));
}
