//! A command is tested against its own services, and gets their files whole.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec, Piece, Service, ServiceProgram};
use std::time::Duration;

fn serving(run: &str, ready: &str, spec: CommandSpec) -> CommandSpec {
    let [run, ready] = [run, ready].map(|text| ServiceProgram { argv: vec![text.to_owned().into()], is_script: true });
    CommandSpec { services: vec![Service { name: "s".into(), run, ready, wanted_image: None, image: None }], ..spec }
}

#[test]
fn a_ready_that_another_server_has_answered_does_not_count() {
    let other = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ready = format!(": < /dev/tcp/127.0.0.1/{}; mkdir once || touch twice", other.local_addr().unwrap().port());
    let spec = serving("until [ -e twice ]; do sleep 0.01; done; exit 98", &ready, sh("true"));
    assert!(Bench::new().failure(spec, vec![]).contains("ended with status 98"));
}

#[test]
fn the_time_for_which_a_service_waits_for_the_commands_input_does_not_count() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let server = "import socket; s = socket.socket(socket.AF_UNIX); s.bind('s'); s.listen(); open('up', 'w')\n\
                  s.accept()[0].send(open('p', 'rb').read()); s.accept()";
    let start = |server: &str| {
        let client = "import socket; s = socket.socket(socket.AF_UNIX); s.connect('s'); s.recv(9)";
        let spec =
            CommandSpec { pipes: vec!["p".into()], timeout: Some(TIMEOUT), ..sh(&format!("python3 -c \"{client}\"")) };
        let bench = Bench::new();
        bench.runner.spawn(1, serving(&format!("exec python3 -c \"{server}\""), "[ -e up ]", spec));
        bench
    };
    let (reading, stuck) = (start(server), start(&server.replace("s.accept()[0]", "[s.accept(), s.accept()][0]")));
    assert_eq!(stuck.finish(1, vec![]).0, TimedOut(143));
    std::thread::sleep(TIMEOUT);
    assert_eq!(reading.finish(1, vec![data("late")]).0, Accepted(0));
}

#[test]
fn a_service_that_leaves_its_server_behind_fails_the_command() {
    let spec = serving("setsid sleep 300 & until [ -e begun ]; do sleep 0.01; done", ":", sh("touch begun; sleep 50"));
    assert!(Bench::with_grace(Duration::from_millis(100)).failure(spec, vec![]).contains("stay in the foreground"));
}

#[test]
fn a_service_saves_its_files_whole_or_fails_the_command() {
    let saving = |status| {
        let server = format!(
            "trap 'sleep 1; echo saved; exit {status}' TERM; mkfifo never; : > up; while :; do read -t 0.05 <> never || :; done"
        );
        let run =
            if status == 0 { format!("bash -c \"{server}\" | cat > dump") } else { format!("exec > dump; {server}") };
        CommandSpec {
            keep: vec!["dump".into()],
            read: [false, false, true],
            ..serving(&run, "[ -e up -a -e dump ]", sh(":"))
        }
    };
    let bench = Bench::new();
    let (outcome, record) = bench.run(saving(0), vec![]);
    assert_eq!((outcome, record.outputs[2].get(1)), (Accepted(0), Some(&Piece::Data("saved\n".into()))));
    let message = bench.failure(saving(1), vec![]);
    assert!(message.contains("`dump`, which was written meanwhile"), "{message}");
}

#[test]
fn a_services_wait_for_its_log_does_not_count_against_it() {
    let (bench, timeout) = (Bench::new(), Duration::from_secs(15));
    let spec = CommandSpec { timeout: Some(timeout), ..sh("true") };
    bench.runner.spawn(1, serving("printf '%999s\\n' {1..300}; : > up; sleep 300", "[ -e up ]", spec));
    std::thread::sleep(timeout + Duration::from_secs(2));
    assert_eq!(bench.finish(1, vec![]).0, Accepted(0));
}

#[test]
fn a_ready_may_ask_another_service_of_its_command() {
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let server = format!(
        "python3 -c 'import socket, time; s = socket.create_server((\"127.0.0.77\", {port})); time.sleep(300)'"
    );
    let ready = format!(": < /dev/tcp/127.0.0.77/{port}");
    let mut spec = serving(&server, &ready, sh("true"));
    spec.services.extend(serving("exec sleep 300", &ready, sh("")).services);
    assert_eq!(Bench::new().run(spec, vec![]).0, Accepted(0));
}
