//! An engine gets what its parent ships, and nobody else gets anything.

use crate::support::*;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpStream};

const HELD: &str = r#"{ read("in") | sh('''hold go; cat''') on engine() } on engine() | write("out")"#;

#[test]
fn a_child_needs_no_program_file() {
    let folder = Folder::new();
    let library = r#"treatment shout(n: Int) -> Stream<Byte> { { "{n}!" | bytes() } on engine() }"#;
    folder.write("library.flow", library);
    let text = r#"
        use "library.flow"
        treatment main() { if sh('''hold go''').status == 0 { shout(7) on engine() | stdout() } }"#;
    let mut run = folder.start(text, "--no-ask-ahead");
    run.until_held("go", 1);
    for name in folder.files("").iter().filter(|name| name.ends_with(".flow")) {
        std::fs::remove_file(folder.path(name)).unwrap();
    }
    assert_eq!(run.events().distinct_engines(), 0);
    folder.release("go");
    let ended = run.succeeds();
    assert_eq!((ended.text(), ended.events.distinct_engines()), ("7!", 2));
}

#[test]
fn only_the_root_opens_sources_and_sinks() {
    let folder = Folder::new();
    let input = folder.input("data/in", 200 * MIB);
    let body = r#"{ read("data/in") | sh('''head -c 999; hold go; cat''') | write("data/out") } on engine()"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until("the sink got bytes", |events| events.received("data/out") > 0);
    let opens_data = |pid| processes::open_files(pid).iter().any(|file| file.starts_with(folder.path("data")));
    assert!(opens_data(run.pid()) && !opens_data(run.engine_at(1).pid));
    folder.release("go");
    run.succeeds();
    assert_same(&folder.read("data/out"), &input);
}

#[test]
fn no_key_is_on_a_command_line_or_in_an_environment() {
    let folder = Folder::new();
    folder.input("in", 10);
    let mut run = folder.start_body(HELD, "");
    run.until_held("go", 1);
    let engines = [run.engine_at(1).pid, run.engine_at(2).pid];
    let guard = processes::children(engines[1])[0];
    for (pid, role) in [(engines[0], "engine"), (engines[1], "engine"), (guard, "guard")] {
        assert_eq!(processes::command_line(pid)[1..], [role]);
        let inherited = processes::environment(run.pid());
        for added in processes::environment(pid).into_iter().filter(|variable| !inherited.contains(variable)) {
            let added = String::from_utf8_lossy(&added);
            let own_folder = added.strip_prefix("OFFSHOOT_SURVIVOR_FILE=").and_then(|it| it.strip_suffix("/survivor"));
            assert!(own_folder.is_some_and(|it| std::path::Path::new(it).is_dir()), "{added}");
        }
    }
    folder.release("go");
    run.succeeds();
}

#[test]
fn a_run_listens_on_loopback_and_ignores_clients_without_its_keys() {
    let folder = Folder::new();
    let input = folder.input("in", MIB);
    let mut run = folder.start_body(HELD, "");
    run.until_held("go", 1);
    let pids = [run.pid(), run.engine_at(1).pid, run.engine_at(2).pid];
    let listeners: Vec<_> = pids.into_iter().flat_map(processes::sockets).filter(|socket| socket.listens).collect();
    assert!(listeners.len() >= pids.len() && listeners.iter().all(|socket| socket.on_loopback), "{listeners:?}");
    for listener in listeners {
        for message in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\"Cancel\"\n", &noise(4096, 1)] {
            let mut client = TcpStream::connect((Ipv4Addr::LOCALHOST, listener.port)).unwrap();
            _ = client.write_all(message).and_then(|()| client.shutdown(Shutdown::Write));
            let mut answer = Vec::new();
            _ = client.read_to_end(&mut answer);
            // An engine may answer with one TLS alert, and the local orchestrator with a refusal.
            let refused = answer.len() <= 7 || answer.starts_with(br#"{"type":"denied""#);
            assert!(refused, "{}", String::from_utf8_lossy(&answer));
        }
    }
    folder.release("go");
    run.succeeds().assert_nothing_restarted();
    assert_same(&folder.read("out"), &input);
}

#[test]
fn commands_run_outside_the_project_and_leave_nothing() {
    let folder = Folder::new();
    let neighbour = tempfile::Builder::new().prefix("osh-").tempdir_in(offshoot_os::disk_temp_dir()).unwrap();
    let ended = folder.start_body("concat(sh('''pwd'''), sh('''pwd''') on engine()) | stdout()", "").succeeds();
    let places: Vec<_> = ended.text().lines().map(std::path::Path::new).collect();
    assert!(places.len() == 2 && neighbour.path().exists());
    for place in places {
        assert!(!place.starts_with(folder.root()) && place.as_os_str().len() <= 32);
        let made = place.strip_prefix(offshoot_os::disk_temp_dir()).unwrap().iter().next().unwrap();
        assert!(!offshoot_os::disk_temp_dir().join(made).exists());
    }
}
