//! Runs that carry on after their service's data was restored, or after a turn at another service.

use crate::object_storage::seaweed;
use crate::support::Service;

fn id_in(said: &str) -> &str {
    said.split_once("following run ").unwrap().1.split_whitespace().next().unwrap()
}

#[test]
fn a_run_that_has_read_its_upload_is_resumed_after_a_restore() {
    let mut service = Service::new(&[]);
    let program = r#"treatment main(go: String) {
        let first = read("input") | write("a")
        concat(sh('''test -e "$GO"''', env: { GO: go }, after: [first]), read("input")) | stdout()
    }"#;
    service.write("main.flow", program);
    service.write("input", "hello");
    let go = format!("go={}", service.path("go").display());
    let (_, said) = service.command(&["submit", "main.flow", &go, "--upload", "input", "--wait"], 1);
    service.kill();
    let restore = "touch go; tar cf backup.tar .offshoot; rm -r .offshoot; tar xpf backup.tar";
    assert!(
        std::process::Command::new("sh")
            .args(["-ec", restore])
            .current_dir(service.path(""))
            .status()
            .unwrap()
            .success()
    );
    service.start(&[]);
    assert_eq!(service.command(&["submit", "--resume", id_in(&said), "--wait"], 0).0, "hello");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn stdout_has_no_gap_when_a_run_comes_back_from_another_service() {
    seaweed::with_bucket(|| {
        let [first, second] = [(); 2].map(|()| Service::new(&["--state", "s3://test/runs"]));
        let program = r#"treatment main(gates: String) {
            range(4) | each(n => sh('''until [ -e "$G/$N" ]; do sleep 0.03; done; echo $N''', env: { G: gates, N: "{n}" })) | stdout()
        }"#;
        first.write("main.flow", program);
        let turn = |service: &Service, words: &[&str], lines: &[&str]| {
            let id = service.command(words, 0).0.trim().to_owned();
            for line in lines {
                first.write(line, "");
                let printed = || service.text(&format!("/v1/runs/{id}/stdout"));
                crate::support::eventually("the line", || printed().ends_with(&format!("{line}\n")).then_some(()));
            }
            service.order(&id, "cancel", 200);
            service.expect(&id, "cancelled");
            id
        };
        let id = turn(&first, &["submit", "main.flow", &format!("gates={}", first.path("").display())], &["0"]);
        turn(&second, &["submit", "--resume", &format!("s3://test/runs/{id}")], &["1", "2"]);
        first.write("3", "");
        let (printed, _) = first.command(&["submit", "--resume", &id, "--wait"], 0);
        assert!(!printed.is_empty() && "0\n1\n2\n3\n".ends_with(&printed), "{printed}");
        assert_eq!(first.text(&format!("/v1/runs/{id}/stdout")), printed);
    });
}
