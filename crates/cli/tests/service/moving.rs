//! A service becomes the first of several replicas.

use crate::released::restore;
use crate::replicas::with_shared;
use crate::shared_state::with_outages;
use crate::support::{Service, assert_contains};
use std::sync::atomic::Ordering::SeqCst;

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_queue_of_0_2_0_moves_whole_although_the_first_try_is_cut_short() {
    const HALF: &str = "33203892f16f45fc";
    const QUEUED: &str = "a516b24742d2e2e0";
    const KEEP: &str = "--keep-for=876000h";
    with_shared(|shared| {
        let (mut first, [database, state]) = (Service::stopped(), shared.options());
        first.shell("mkdir .offshoot");
        restore("service-3", &first.path(".offshoot/service"));
        first.write(".offshoot/service/token", "aaaaaaaaaaaaaaaaaaaaaaaa ana build");
        let is_out = with_outages(&mut first, "keeper");
        is_out.store(true, SeqCst);
        assert_contains(first.command(&["serve", "--listen=127.0.0.1:0", &database, &state], 2).1, "cannot move run");
        assert_contains(first.command(&["serve", "--listen=127.0.0.1:0"], 2).1, "give its --database");
        is_out.store(false, SeqCst);

        shared.start(&mut first, &[KEEP, "--concurrency=0"]);
        let second = shared.replica(&[KEEP]);
        // It has an upload, a secret and a key.
        second.expect(QUEUED, "succeeded");
        first.kill();
        shared.start(&mut first, &[KEEP]);
        assert_eq!(second.expect(HALF, "failed")["owner"], "ana");
        drop(first);

        let printed = " 72145e0f3069be44\n f86ceb4c62e32a64\n 7dfa1fc6299c3c2b\n 61acf9ea2048caa2\n";
        assert_eq!(second.text(&format!("/v1/runs/{HALF}/stdout")), printed);
        let events = second.text(&format!("/v1/runs/{HALF}/events"));
        assert_eq!(events.matches(r#""command_started","name":"stamp"#).count(), 4);
        let program = &second.get(&format!("/v1/runs/{QUEUED}/program"))["files"]["queued.flow"];
        second.write("queued.flow", program.as_str().unwrap());
        let (_, said) = second.command(&["submit", "queued.flow", "key=env:KEY", "--key=nightly", "--download=got"], 0);
        assert_contains(said, QUEUED);
        assert_eq!(second.read("got/out"), "uploaded\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_move_waits_for_roots_and_keeps_outputs_logs_and_the_right_to_run_once() {
    const PROGRAM: &str = r#"treatment main(gate: String, key: Secret) {
        let first = sh('''echo >> "$G.once"; echo noted >&2; echo one''', env: { G: gate }, once: true) | write("a")
        let held = sh('''echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done''', env: { G: gate }, after: [first])
        sh('''echo >> "$G.once"; echo ${#K}''', env: { G: gate, K: key }, once: true, after: [held]) | write("b")
    }"#;
    with_shared(|shared| {
        let (mut first, [database, state]) = (Service::new(&[]), shared.options());
        first.environment.push(("KEY", "hidden".into()));
        first.write("cut.hold", "");
        let gates = ["ended", "cut"].map(|name| (name, first.gate(name)));
        let submit = |service: &Service, (name, gate): &(&str, String), way| {
            service.write("p.flow", PROGRAM);
            service
                .command(&["submit", "p.flow", gate, "key=env:KEY", "--lease=2s", "--key", name, way], 0)
                .0
                .trim()
                .to_owned()
        };
        let [ended, cut] = gates.each_ref().map(|gate| submit(&first, gate, "--upload=p.flow"));
        first.expect(&ended, "succeeded");
        first.await_starts("cut", 1);
        first.root_pid(&cut);
        first.kill();
        assert_contains(first.command(&["serve", "--listen=127.0.0.1:0", &database, &state], 2).1, &cut);
        crate::shared_state::lose(&mut first, &cut);
        first.release("cut");
        shared.start(&mut first, &[]);
        first.expect(&cut, "succeeded");
        assert_eq!(first.read("cut.once"), "\n\n");
        drop(first);

        let second = shared.replica(&[]);
        for (gate, id) in gates.iter().zip([ended, cut]) {
            submit(&second, gate, "--download=got");
            assert_eq!(second.shell("cat got/a got/b; rm -r got"), "one\n6\n");
            assert_contains(second.text(&format!("/v1/runs/{id}/logs")), "noted");
        }
    });
}
