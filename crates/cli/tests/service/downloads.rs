//! An upload is the submitter's tree, and a download is what the run wrote: no more, and no less.

use crate::relay::{mentions, relay};
use crate::support::{Process, Service, assert_contains, eventually};
use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const COPY: &str = r#"treatment main(from: String, to: String) { read_files("{from}/**") | write_files(to) }"#;

fn with_program(program: &str) -> Service {
    let service = Service::new(&[]);
    service.write("p.flow", program);
    service
}

#[test]
fn a_download_leaves_the_upload_out_of_a_folder_that_the_run_also_wrote_in() {
    let service = with_program(r#"treatment main() { "new" | bytes() | file("gen.c") | write_files("src") }"#);
    service.shell("mkdir -p src/empty; echo old > src/main.c");
    service.command(&["submit", "p.flow", "--upload", "src", "--download", "got"], 0);
    assert_eq!(service.shell("find got -mindepth 1 | sort"), "got/src\ngot/src/gen.c\n");
}

#[test]
fn a_finished_run_is_downloaded_by_its_id_and_does_not_run_again() {
    let service = with_program(
        r#"treatment main() { sh("echo $$") | write("out/pid")
        "said" | bytes() | stdout() }"#,
    );
    let id = service.command(&["submit", "p.flow", "--upload", "p.flow"], 0).0.trim().to_owned();
    let ended = service.expect(&id, "succeeded");
    for folder in ["one", "two"] {
        assert_eq!(service.command(&["submit", "--run", &id, "--download", folder], 0).0, "said");
        assert_eq!(service.read(&format!("{folder}/out/pid")), service.text(&format!("/v1/runs/{id}/files/out/pid")));
    }
    assert_eq!(service.get(&format!("/v1/runs/{id}"))["finished_at"], ended["finished_at"]);
    assert_contains(service.command(&["submit", "--run", "0123456789abcdef", "--download", "one"], 2).1, "no such run");
    assert_contains(service.command(&["submit", "--run", &id, "--upload", "p.flow"], 2).1, "cannot be used with");
}

#[test]
#[cfg(target_os = "linux")]
fn a_download_has_outputs_with_odd_names() {
    let service = with_program(
        r#"treatment main() {
            read_files("songs/*") | each(song => song.data | write("out/{song.path}"))
            read("app.tar") | untar() | write_files("out/app")
        }"#,
    );
    service.shell(r#"mkdir -p songs app/.offshoot app/empty; echo la > "songs/$(printf 'caf\351')"; touch app/.offshoot/a; tar -C app -cf app.tar .offshoot empty"#);
    service.command(&["run", "p.flow"], 0);
    service.command(&["submit", "p.flow", "--upload", "songs", "--upload", "app.tar", "--download", "got"], 0);
    service.shell("diff -r out got/out");
}

#[test]
fn a_download_goes_through_the_submitters_link_to_an_outputs_folder() {
    let service = with_program(COPY);
    service.shell("mkdir in volume; echo a > in/a; ln in/a in/b; ln -s volume dist");
    service.command(&["submit", "p.flow", "from=in", "to=dist", "--upload", "in", "--download", "."], 0);
    assert_eq!(service.read("volume/b"), "a\n");
}

#[test]
fn a_link_in_a_trees_folder_is_followed_only_for_other_outputs() {
    let service = with_program(
        r#"treatment main(name: String) {
            bytes("a") | file(name) | write_files("o")
            bytes("b") | write("o/logs/new/b")
            bytes("c") | file("in/c") | write_files("o/site")
        }"#,
    );
    service.shell("mkdir o logs site; ln -s ../logs ../site o");
    service.command(&["submit", "p.flow", "name=z/a", "--download", "."], 0);
    assert_eq!(["o/z/a", "logs/new/b", "site/in/c"].map(|name| service.read(name)), ["a", "b", "c"]);
    for name in ["name=logs/a", "name=logs/new/a"] {
        assert_contains(service.command(&["submit", "p.flow", name, "--download", "."], 1).1, "link");
    }
    service.shell("test ! -e logs/a && test ! -e logs/new/a");
}

#[test]
fn special_modes_link_targets_and_early_times_go_up_and_come_back() {
    let service = with_program(COPY);
    service.shell(&format!(
        "mkdir -p in/tmp in/team; chmod 1755 in/tmp; chmod 2755 in/team; ln -s team//a/./b in/link; ln -s {}/./ in/long
        touch in/epoch in/before in/team/a; touch -h -d @1600000000 in/* in/team/a; touch -d @0 in/epoch; touch -d @-9 in/before",
        "x".repeat(200)
    ));
    service.command(&["submit", "p.flow", "from=in", "to=out", "--upload", "in", "--download", "."], 0);
    let listing = |folder| service.shell(&format!("cd {folder}; find . -mindepth 1 -printf '%p %m %l %Ts\\n' | sort"));
    assert_eq!(listing("out"), listing("in"));
}

#[test]
fn a_file_that_changes_while_it_is_uploaded_is_named_and_nothing_runs() {
    let service = with_program("treatment main() {}");
    service.shell("mkdir in; head -c 32000000 /dev/urandom > in/a.db; echo text > in/b");
    let file = fs::File::options().write(true).open(service.path("in/a.db")).unwrap();
    // The client reads only a few parts ahead of the first.
    let url =
        relay(&service.url, move |_, piece| !mentions(piece, "POST /v1/uploads") || file.set_len(31_000_000).is_ok());
    let (_, said) = service.command(&["submit", "p.flow", "--upload", "in", "--service", &url], 1);
    assert_contains(said, "a.db`: it changed while it was read");
    assert!(service.get("/v1/runs")["runs"].as_array().unwrap().is_empty());
}

#[test]
fn a_download_that_is_cut_off_is_fetched_again() {
    let service = with_program(COPY);
    service.shell("mkdir in; for name in a b c d; do head -c 1000000 /dev/urandom > in/$name; done");
    let received = AtomicUsize::new(0);
    let url = relay(&service.url, move |is_request, piece| {
        let before = if is_request { 0 } else { received.fetch_add(piece.len(), SeqCst) };
        !(before..before + piece.len()).contains(&1_500_000)
    });
    service
        .command(&["submit", "p.flow", "from=in", "to=out", "--upload", "in", "--download", ".", "--service", &url], 0);
    service.shell("diff -r in out");
}

#[test]
fn a_run_whose_record_is_gone_gives_no_empty_download() {
    let service = with_program(r#"treatment main() { "new" | bytes() | write("app") }"#);
    let words = ["submit", "p.flow", "--key", "k", "--download", "got"];
    service.command(&words, 0);
    service.shell("rm -r .offshoot/service/runs/*/state");
    assert_contains(service.command(&words, 1).1, "record is gone");
}

#[test]
#[ignore = "needs strace"]
fn a_download_syncs_each_file_before_its_name_and_then_its_folder() {
    let service = with_program(r#"treatment main() { "new" | bytes() | write("dist/app") }"#);
    let calls = service.traced("fsync,rename", &["submit", "p.flow", "--download", "got"]);
    let place = |call: &str, path: &str| calls.lines().position(|line| line.contains(call) && line.contains(path));
    let order = [place("fsync", "/new>"), place("rename", "dist/app"), place("fsync", "got/dist>")];
    assert!(order[0].is_some() && order.is_sorted(), "{calls}");
}

#[test]
fn what_a_killed_download_leaves_is_hidden_from_globs_and_removed_by_the_next() {
    let service = with_program(r#"treatment main() { random_bytes(4000000, seed: 1) | write("dist/app") }"#);
    let received = AtomicUsize::new(0);
    let url = relay(&service.url, move |is_request, piece| {
        while !is_request && received.load(SeqCst) > 1_000_000 {
            std::thread::park();
        }
        received.fetch_add(piece.len(), SeqCst);
        true
    });
    let words = ["submit", "p.flow", "--key=k", "--download=got"];
    let cut = Process(service.offshoot(&words).args(["--service", &url]).spawn().unwrap());
    eventually("half a file", || {
        Some(service.shell("find . -name .offshoot -prune -o -path './got/*/new' -print")).filter(|it| !it.is_empty())
    });
    drop(cut);
    service.write(
        "count.flow",
        r#"treatment main() { "{read_files("got/dist/**/new", optional: true) | count()}" | bytes() | stdout() }"#,
    );
    assert_eq!(service.command(&["run", "count.flow"], 0).0, "0");
    service.command(&words, 0);
    assert_eq!(service.shell("ls -A got/dist"), "app\n");
}

#[test]
fn an_uploaded_file_is_no_output_for_being_named_like_stdout() {
    let service = with_program(r#"treatment main() { "printed" | bytes() | stdout() }"#);
    service.write("stdout", "uploaded");
    service.command(&["submit", "p.flow", "--upload", "stdout", "--download", "got"], 0);
    assert_eq!(service.shell("ls -A got"), "");
}

#[test]
fn a_private_folder_is_private_after_a_download() {
    let service = Service::new(&[]);
    let program = r#"treatment main(out: String) {
        sh("mkdir -m 700 keys; echo secret > keys/id", keep: ["keys"]).files | write_files(out)
    }"#;
    service.write("p.flow", program);
    service.shell("mkdir -p old/out; mkdir -m 755 old/out/keys");
    for (out, folder) in [(".", "new"), ("out", "old")] {
        service.command(&["submit", "p.flow", &format!("out={out}"), "--download", folder], 0);
        assert_eq!(service.shell(&format!("cd {folder}/{out}; stat -c %a keys; cat keys/id")), "700\nsecret\n");
    }
}

#[test]
fn an_upload_is_open_to_nobody_whom_its_acl_shuts_out() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { read_files("in/**") | write_files("out") }"#);
    service.shell("umask 077; mkdir -p in/keys; echo secret > in/keys/id; setfacl -m u:1234:r in/keys in/keys/id");
    service.command(&["submit", "p.flow", "--upload=in", "--download=got"], 0);
    assert_eq!(service.shell("cd got/out; stat -c %a keys keys/id; cat keys/id"), "700\n600\nsecret\n");
}

#[test]
fn a_stdout_that_goes_while_it_is_sent_ends_in_an_error() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { bytes("x") | stdout() }"#);
    let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
    service.expect(&id, "succeeded");
    // It is sparse, and far more than sockets hold.
    let path = service.run_path(&id, "stdout");
    std::fs::File::options().write(true).open(&path).unwrap().set_len(1 << 30).unwrap();
    let mut response = service.request(reqwest::Method::GET, &format!("/v1/runs/{id}/stdout")).send().unwrap();
    std::fs::remove_file(path).unwrap();
    assert!(response.copy_to(&mut std::io::sink()).is_err());
}

#[test]
fn an_archive_has_an_entry_for_its_top_only_on_request() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { bytes("x") | file("a") | write_files(".") }"#);
    service.command(&["submit", "p.flow", "--download=got"], 0);
    let id = service.get("/v1/runs")["runs"][0]["id"].as_str().unwrap().to_owned();
    for (query, names) in [("", "a\n"), ("?top=true", ".\na\n")] {
        service.write("got.tar", &service.text(&format!("/v1/runs/{id}/outputs{query}")));
        assert_eq!(service.shell("tar tf got.tar | tr -d /"), names);
    }
}

#[test]
fn a_run_has_its_submitters_umask() {
    let service = with_program(r#"treatment main() { sh("umask") | stdout() }"#);
    for umask in ["0027", "0002"] {
        let submit =
            format!("umask {umask}; '{}' submit p.flow --wait --service {}", crate::places::binary(), service.url);
        assert_eq!(service.shell(&submit).trim(), umask);
    }
}

/// It speaks HTTP/1.0, where an answer ends with its connection, and cuts the first answer to a request with this word.
fn old_proxy(url: &str, word: &'static str, body_bytes: usize) -> String {
    use std::io::{Read, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (own, server) = (format!("http://{}", listener.local_addr().unwrap()), url.replace("http://", ""));
    let cuts = std::sync::Arc::new(AtomicUsize::new(0));
    std::thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, cuts) = (std::net::TcpStream::connect(&server).unwrap(), cuts.clone());
            std::thread::spawn(move || {
                let (mut requests, mut line) = (std::io::BufReader::new(near.try_clone()?), String::new());
                std::io::BufRead::read_line(&mut requests, &mut line)?;
                let (mut onward, mut answer) = (far.try_clone()?, Vec::new());
                onward.write_all(line.replace("HTTP/1.1", "HTTP/1.0").as_bytes())?;
                std::thread::spawn(move || std::io::copy(&mut requests, &mut onward));
                far.read_to_end(&mut answer)?;
                if line.contains(word) && cuts.fetch_add(1, SeqCst) == 0 {
                    answer.truncate(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4 + body_bytes);
                }
                near.write_all(&answer).and_then(|()| near.shutdown(std::net::Shutdown::Write))
            });
        }
    });
    own
}

#[test]
fn an_answer_that_a_proxy_ends_early_is_not_taken_for_the_whole() {
    let service = with_program(
        r#"treatment main() { bytes("printed") | stdout(); bytes("1") | write("a"); bytes("2") | write("b") }"#,
    );
    // The second cut is between two files.
    for (word, body_bytes) in [("stdout?follow", 3), ("outputs", 1024)] {
        let url = old_proxy(&service.url, word, body_bytes);
        assert_eq!(service.command(&["submit", "p.flow", "--download=got", "--service", &url], 0).0, "printed");
        assert_eq!(service.shell("cat got/a got/b; rm -r got"), "12");
    }
}

#[test]
fn an_appended_file_replaces_only_its_own_start_unless_it_may_replace_anything() {
    let service = Service::new(&[]);
    for (old, replaces, code, after) in
        [("history", false, 1, "history"), ("to", false, 0, "today"), ("history", true, 0, "today")]
    {
        let sinks = format!(
            r#"bytes("today") | append("d/ledger", replace: {replaces})
            bytes("x") | file("x") | write_files("d")"#
        );
        service.write("p.flow", &format!("treatment main() {{ {sinks} }}"));
        service.shell(&format!("mkdir -p d; printf {old} > real; ln -sf ../real d/ledger"));
        service.command(&["submit", "p.flow", "--download", "."], code);
        assert_eq!(service.read("real"), after);
    }
}

#[test]
fn a_download_fails_if_the_submitters_link_makes_two_outputs_one_file() {
    let service = with_program(
        r#"treatment main() {
            "stable" | bytes() | write("current/app")
            "nightly" | bytes() | file("app") | write_files("v2")
        }"#,
    );
    service.shell("mkdir v2; ln -s v2 current");
    assert_contains(service.command(&["submit", "p.flow", "--download", "."], 1).1, "the same file as");
}

#[test]
fn a_download_spares_a_source_to_which_the_submitters_link_leads() {
    let service = with_program(r#"treatment main(to: String) { read("v2/50%41") | sh("tr a-z A-Z") | write(to) }"#);
    service.shell("mkdir v2; echo old | tee v2/50%41 v2/unread; ln -s v2 current");
    for (to, code) in [("to=current/50%41", 1), ("to=current/unread", 0)] {
        service.command(&["submit", "p.flow", to, "--upload", "v2", "--download", "."], code);
    }
    assert_eq!(service.shell("cat v2/50%41 v2/unread"), "old\nOLD\n");
}

#[test]
fn a_downloaded_file_of_write_has_the_mode_of_the_one_that_it_replaces() {
    let service = with_program(r#"treatment main() { "new" | bytes() | write("app") }"#);
    service.shell("echo old > app; chmod 775 app");
    service.command(&["submit", "p.flow", "--download", "."], 0);
    assert_eq!(offshoot_os::file_mode(&service.path("app").metadata().unwrap()), 0o775);
}

#[test]
fn a_given_link_stays_a_link_if_what_it_leads_to_is_uploaded_too() {
    let service = with_program("treatment main(path: String) { read(path) | stdout() }");
    service.shell(
        "mkdir -p apps/v2 links; ln -s links/last current; ln -s ../apps/v2 links/last
        echo right | tee apps/config apps/v2/own; echo wrong > config",
    );
    for words in [
        "path=current/../config --upload=current/ --upload=config --upload=apps",
        "path=current/../config --upload=apps --upload=config --upload=current/own",
        "path=current/own --upload=current",
    ] {
        let words = Vec::from_iter("submit p.flow --wait".split(' ').chain(words.split(' ')));
        assert_eq!(service.command(&words, 0).0, "right\n", "{words:?}");
    }
}
