//! The backup of a run's own folder stays as small as that is, and takes no memory for each file.

use crate::object_storage::{seaweed, settings};
use crate::support::{Service, eventually};
use futures::TryStreamExt;
use object_store::ObjectStore;

fn submit(service: &Service, program: &str, options: &[&str]) -> String {
    service.write("p.flow", program);
    let gate = format!("gate={}", service.path("open").display());
    service
        .command(&[&["submit", "p.flow", &gate, "--upload=p.flow", "--key=same"], options].concat(), 0)
        .0
        .trim()
        .into()
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn what_retain_removes_leaves_the_backup_although_a_log_grows_beside_it() {
    const PROGRAM: &str = r#"treatment main(gate: String) {
        let camera = sh('''
            for n in $(seq 20); do
                until [ -e "$G.$n" ]; do sleep .02; done
                head -c 100000 /dev/urandom > new; echo $n; mv new $n.ts
            done
            until [ -e "$G" ]; do sleep .02; done''', env: { G: gate }, live: true, emit: ["*.ts"], emit_when: "renamed")
        camera.files | write_files("out", retain: 2)
        camera.stdout | append("log")
    }"#;
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/rolling-backup"]);
        let id = submit(&service, PROGRAM, &[]);
        for number in 1..=20 {
            service.write(&format!("open.{number}"), "");
            eventually("a segment", || service.run_path(&id, &format!("work/out/{number}.ts")).exists().then_some(()));
        }
        let packs = format!("rolling-backup/{id}/.offshoot/reports/packs").into();
        let client =
            seaweed::client_for(&settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap().1);
        let bytes = || seaweed::block_on(client.list(Some(&packs)).try_fold(0, async |sum, pack| Ok(sum + pack.size)));
        eventually("two segments' packs", || (bytes().ok()? / 100_000 == 2).then_some(()));
        service.write("open", "");
        service.expect(&id, "succeeded");
        submit(&service, PROGRAM, &["--download=got"]);
        assert_eq!(service.shell("cat got/out/* | wc -c; wc -l < got/log"), "200000\n20\n");
    });
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_backs_up_many_files_keeps_to_its_memory() {
    const PROGRAM: &str = r#"treatment main(gate: String) {
        let saved = read("site.tar") | untar() | write_files("out")
        sh('''touch "$G.saved"; until [ -e "$G" ]; do sleep .02; done''', env: { G: gate }, after: [saved])
    }"#;
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/wide-backup"]);
        let mut site =
            tar::Builder::new(std::io::BufWriter::new(std::fs::File::create(service.path("site.tar")).unwrap()));
        for number in 0..20_000 {
            let mut header = tar::Header::new_gnu();
            header.set_mode(0o644);
            header.set_size(0);
            let name = format!("{0}/{0}/{0}/{1}/{number}", "long".repeat(50), number / 1000);
            site.append_data(&mut header, name, std::io::empty()).unwrap();
        }
        drop(site);
        let id = submit(&service, PROGRAM, &["--upload=site.tar", "--memory=64MiB"]);
        eventually("all files", || service.path("open.saved").exists().then_some(()));
        let peak = service.shell(&format!("awk '/VmHWM/ {{ print $2 }}' /proc/{}/status", service.root_pid(&id)));
        service.write("open", "");
        service.expect(&id, "succeeded");
        assert!(peak.trim().parse::<u32>().unwrap() <= 64 << 10, "{peak} KiB");
    });
}
