//! `offshoot submit`.

use crate::support::{HELD, Process, Service, assert_contains, eventually};
use std::fs::File;

#[test]
fn it_sends_the_files_that_a_program_uses_and_arguments_stay_arguments() {
    const WORD: &str = "--state=x 'a b' $(c); é\n";
    let service = Service::new(&[]);
    service.write("shared/lib.flow", "\u{feff}treatment show(word: String) {\r\n word | bytes() | stdout()\r\n}\r\n");
    service.write("app/-main.flow", "use \"../shared/lib.flow\"\ntreatment main(word: String) { show(word) }");
    let words = ["submit", "./app/-main.flow", &format!("word={WORD}"), "--single", "--memory", "64MiB", "--key", "k"];
    let (id, _) = service.command(&words, 0);
    let (printed, said) = service.command(&[&words[..], &["--wait"]].concat(), 0);
    assert_eq!(printed, WORD);
    assert_contains(said, id.trim());
}

#[test]
fn it_ends_with_the_exit_code_of_the_run() {
    let service = Service::new(&["--capacity", "0"]);
    service.write("fails.flow", "treatment main() { sh('''echo oops >&2; exit 9''') }");
    service.write("waits.flow", "treatment main() { exec([\"true\"]) on engine() }");
    service.write("sleeps.flow", "treatment main() { exec([\"sleep\", \"100\"]) }");
    let (_, said) = service.command(&["submit", "fails.flow", "--wait"], 1);
    assert!(said.contains("offshoot submit --resume") && !said.contains("offshoot resume"), "{said}");
    assert_contains(said, "] oops\n");
    service.write("ends.flow", r#"treatment main() { fail("no") }"#);
    let (_, said) = service.command(&["submit", "ends.flow", "--wait"], 1);
    assert!(!said.contains("--resume"), "{said}");
    service.command(&["submit", "fails.flow", "--reuse", said.split_once("--reuse ").unwrap().1.trim(), "--wait"], 1);
    service.command(&["submit", "fails.flow", "x=1"], 2);
    service.command(&["submit", "waits.flow", "--wait", "--deadline", "200ms"], 3);
    let (id, _) = service.command(&["submit", "sleeps.flow"], 0);
    service.command(&["submit", "--cancel", id.trim(), "--wait"], 130);
    assert_contains(service.command(&["submit", "--resume", "none"], 2).1, "no such run");
}

#[test]
fn waiting_outlasts_a_restart_of_the_service_and_shows_each_line_once() {
    let mut service = Service::new(&[]);
    service.write("held.flow", HELD);
    service.write("a.hold", "");
    let gate = format!("gate={}", service.path("a").display());
    let mut command = service.offshoot(&["submit", "held.flow", &gate, "out=a.out", "--wait"]);
    let mut waiting = Process(command.stderr(File::create(service.path("shown")).unwrap()).spawn().unwrap());
    eventually("the first line", || service.read("shown").contains("waiting").then_some(()));
    service.kill();
    service.release("a");
    service.start(&[]);
    assert!(eventually("the end", || waiting.0.try_wait().unwrap()).success(), "{}", service.read("shown"));
    assert_eq!((service.read("shown").matches("waiting").count(), &*service.read("a.out")), (1, "DONE\n"));
}

#[test]
fn it_speaks_tls_to_a_service_that_it_trusts() {
    let mut service = Service::stopped();
    for name in ["own", "other"] {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        service.write(&format!("{name}.pem"), &made.cert.pem());
        service.write(&format!("{name}.key"), &made.signing_key.serialize_pem());
    }
    service.start(&["--tls-cert", "own.pem", "--tls-key", "own.key"]);
    assert!(service.url.starts_with("https://"));
    service.write("p.flow", "treatment main() { \"safe\" | bytes() | stdout() }");
    assert_eq!(service.command(&["submit", "p.flow", "--wait", "--ca-file", "own.pem"], 0).0, "safe");
    assert_contains(service.command(&["submit", "p.flow", "--ca-file", "other.pem"], 1).1, "certificate");

    // It is renewed with one that calls itself an authority, as those of `openssl req -x509` do.
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    service.write("own.pem", &params.self_signed(&key).unwrap().pem());
    service.write("own.key", &key.serialize_pem());
    let submit = || service.offshoot(&["submit", "p.flow", "--wait", "--ca-file", "own.pem"]).output().unwrap();
    eventually("the renewal", || (submit().stdout == b"safe").then_some(()));
}

#[test]
fn a_once_command_runs_one_more_time_for_each_word_that_allows_it() {
    let service = Service::new(&[]);
    let program = r#"treatment main(log: String) {
        let deploy = sh('''echo $PWD >> "$LOG"; false''', env: { LOG: log }, once: true) on engine()
    }"#;
    service.write("once.flow", program);
    service.command(&["submit", "once.flow", &format!("log={}", service.path("log").display()), "--wait"], 1);
    let id = service.get("/v1/runs")["runs"][0]["id"].as_str().unwrap().to_owned();
    for (again, times) in [(&[][..], 1), (&["--again", "deploy"], 2), (&[], 2)] {
        service.command(&[&["submit", "--resume", &id, "--wait"], again].concat(), 1);
        assert_eq!(service.read("log").lines().count(), times);
    }
    assert!(service.read("log").lines().all(|folder| folder.len() <= 32), "{}", service.read("log"));
}
