//! The build for Windows, run under Wine. `.ci/windows` makes it.

use crate::support::processes::{Signal, command_line};
use crate::support::*;
use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

fn built(name: &str) -> PathBuf {
    crate::places::built().with_file_name("windows").join(name)
}

fn in_wine(command: &mut Command) -> &mut Command {
    let bin = format!("Z:{}", built("bin").display()).replace('/', "\\");
    command.env("WINEPREFIX", built("wine")).env("WINEPATH", bin).env("WINEDEBUG", "-all").env("LC_ALL", "C.UTF-8")
}

/// While it lasts, so does Wine's server, which must not be among the processes of any one folder.
fn keep_wine_running() -> Child {
    assert!(built("bin/offshoot.exe").exists(), "run .ci/windows first");
    let mut command = Command::new("wine");
    in_wine(&mut command).args(["tool.exe", "flip"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut keeper = command.stderr(Stdio::null()).spawn().unwrap();
    keeper.stdin.as_mut().unwrap().write_all(b"x").unwrap();
    keeper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    keeper
}

/// An orchestrator whose engines are all the Windows build.
struct Site {
    /// Of the root, and of the engines.
    folder: Folder,
    machine: Folder,
    orchestrator: Child,
}

impl Site {
    fn new() -> Self {
        let folder = Folder::new();
        let mut command = folder.command(&crate::places::binary());
        in_wine(&mut command).args(["orchestrator", "--backend", "local", "--listen", "127.0.0.1:0"]);
        command.arg("--scratch").arg(folder.path("scratch")).args(["--", "wine", "offshoot.exe", "engine"]);
        let orchestrator = command.stdout(File::create(folder.path("url")).unwrap()).spawn().unwrap();
        wait_until("it printed its URL", || folder.text("url").ends_with('\n'));
        Self { folder: Folder::new(), machine: folder, orchestrator }
    }

    fn start(&self, body: &str, options: &str) -> Run<'_> {
        self.folder.start_body(body, &format!("--orchestrator {} {options}", self.machine.text("url").trim()))
    }
}

/// By their numbers on Linux, which aren't those that Wine shows.
fn windows_processes(folder: &Folder, word: &str) -> Vec<u32> {
    let fits = |words: Vec<String>| words.len() > 1 && words[0].ends_with(".exe") && words[1] == word;
    folder.processes().into_iter().filter(|&pid| fits(command_line(pid))).collect()
}

impl Drop for Site {
    fn drop(&mut self) {
        _ = self.orchestrator.kill().and_then(|()| self.orchestrator.wait());
    }
}

/// One after another, since they share Wine's server.
#[test]
#[ignore = "needs Wine, and what .ci/windows builds"]
fn the_windows_build_works_under_wine() {
    let mut keeper = keep_wine_running();
    streams_pass_through_built_ins_and_commands();
    only_several_steps_are_refused_an_input();
    a_tree_keeps_its_names_and_modes();
    for signal in [Signal::KILL, Signal::STOP] {
        the_commands_of_a_lost_engine_end_and_run_again(signal);
    }
    a_root_writes_its_outputs_and_resumes();
    drop(keeper.stdin.take());
    assert!(keeper.wait().unwrap().success());
}

fn streams_pass_through_built_ins_and_commands() {
    let site = Site::new();
    let input = site.folder.input("in", 3 * MIB);
    let body = r#"
        { read("in") | xor(15) | exec(["tool.exe", "flip"]) } on engine(os: "windows") | write("out")
        let failed = exec(["cmd", "/c", "echo %SYSTEMDRIVE%& exit 7"], check: false) on engine(os: "windows")
        concat(failed.stdout, bytes("{failed.status}")) | stdout()"#;
    assert_eq!(site.start(body, "").succeeds().text(), "C:\r\n7");
    assert_same(&site.folder.read("out"), &xor(input, 0xf0));
}

fn only_several_steps_are_refused_an_input() {
    let site = Site::new();
    let steps =
        r#"steps((one: ["cmd", "/c", "echo 1"], two: ["cmd", "/c", "echo 2"])) on engine(os: "windows") | stdout()"#;
    assert_eq!(site.start(steps, "").succeeds().text(), "1\r\n2\r\n");
    site.start(&format!(r#"bytes("x") | {steps}"#), "")
        .ends("failed")
        .assert_says("several `steps` can't have `stdin` there");
}

fn a_tree_keeps_its_names_and_modes() {
    let site = Site::new();
    let modes = [("bin/run me", 0o755), ("déjà/vu.txt", 0o644), ("fixed", 0o555)];
    for (name, mode) in modes {
        site.folder.write(&format!("in/{name}"), name);
        fs::set_permissions(site.folder.path(&format!("in/{name}")), Permissions::from_mode(mode)).unwrap();
    }
    let body = r#"
        let model = bytes("weights") | file("model")
        let ran = exec(["cmd", "/c", "type model> new"], files: read_files("in/**"), shared: model, keep: ["**", "!model"])
            on engine(os: "windows")
        ran.files | write_files("out")"#;
    site.start(body, "").succeeds();
    assert_eq!(site.folder.files("out"), ["bin/run me", "déjà/vu.txt", "fixed", "new"]);
    assert_eq!(site.folder.text("out/new"), "weights");
    for (name, mode) in modes {
        let seen = fs::metadata(site.folder.path(&format!("out/{name}"))).unwrap().permissions().mode();
        assert_eq!((site.folder.text(&format!("out/{name}")), seen & 0o100), (name.into(), mode & 0o100));
    }
}

/// A frozen engine's commands are ended by its guard, when the lease runs out.
fn the_commands_of_a_lost_engine_end_and_run_again(signal: Signal) {
    let site = Site::new();
    let body = r#"
        let held = exec(["tool.exe", "hold", "gate"]) on engine(os: "windows")
        bytes("status {held.status}") | stdout()"#;
    // Commands have the root's `LC_*`, which names the folder for their tallies.
    let (mut run, machine, folder) = (site.start(body, ""), &site.machine, &site.folder);
    run.until("its command was held", |_| folder.tally("gate") == 1);
    let [engines, commands, children] = ["engine", "hold", "wait"].map(|word| windows_processes(machine, word));
    assert_eq!([engines.len(), commands.len(), children.len()], [1; 3]);
    // Or it would end a frozen engine first.
    machine.signal(site.orchestrator.id(), Signal::STOP);
    machine.signal(engines[0], signal);
    wait_until("its command had ended", || !machine.is_alive(commands[0]) && !machine.is_alive(children[0]));
    assert!(signal == Signal::KILL || machine.is_alive(engines[0]));
    machine.signal(site.orchestrator.id(), Signal::CONT);
    run.until("it was held again", |_| folder.tally("gate") == 2);
    folder.release("gate");
    let ended = run.succeeds();
    assert_eq!((ended.text(), ended.events.lost().len()), ("status 0", 1));
}

fn a_root_writes_its_outputs_and_resumes() {
    let folder = Folder::new();
    let input = folder.input("in/data", MIB);
    let program = r#"treatment main() {
        let saved = read("in/data") | exec(["tool.exe", "flip"]) on engine() | write("out/flipped")
        read_files("in/**") | write_files("out/tree")
        let held = exec(["tool.exe", "hold", "gate"], after: [saved])
        concat(bytes("{saved} "), bytes("{held.status}")) | append("out/log")
    }"#;
    folder.write("main.flow", program);
    let start = |line: &str| in_wine(&mut folder.command("wine")).args(line.split(' ')).spawn().unwrap();
    let mut first = start("offshoot.exe run main.flow --state state --events events");
    wait_until("its command was held", || {
        assert_eq!(first.try_wait().unwrap(), None);
        folder.tally("gate") == 1
    });
    first.kill().and_then(|()| first.wait()).unwrap();
    wait_until("its command had ended", || windows_processes(&folder, "wait").is_empty());
    folder.release("gate");
    assert!(start("offshoot.exe resume state --events events").wait().unwrap().success());
    assert_same(&folder.read("out/tree/data"), &input);
    assert_same(&folder.read("out/flipped"), &xor(input, 0xff));
    assert_eq!(folder.text("out/log"), format!("{MIB} 0"));
}
