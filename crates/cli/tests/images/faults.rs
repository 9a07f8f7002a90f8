//! Processes that die under a container.

use crate::site::*;

fn children(pid: &str) -> Vec<String> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let lists = String::from_iter(threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok()));
    lists.split_whitespace().map(str::to_owned).collect()
}

fn parent(pid: &str) -> String {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().into()
}

/// It is empty once the process has ended.
fn command_line(pid: &str) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default()
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_lost_attempt_starts_again_in_a_fresh_container() {
    let site = Site::new(ORDINARY_USER);
    site.push_version("one");
    let body = r#"let job = steps((
        first: ["sh", "-c", "echo -n + >> /version; echo $$ > pid; until [ -e open ]; do sleep 0.05; done"],
        second: ["cat", "/version"],
    )).stdout on engine(image: image)
    job | write("out")"#;
    let (run, mut seen) = (site.start(body, "--scratch scratch"), Vec::new());
    for victim in ["keeper", "guard", "engine", "nobody"] {
        let shell = wait_for(|| {
            assert!(!run.log().contains("error"), "{}", run.log());
            let pids = site.shell("find scratch -name pid -exec cat {} + 2>/dev/null || :");
            pids.lines().map(str::to_owned).find(|pid| !seen.contains(pid))
        });
        let (guard, open) = (parent(&shell), format!("touch /proc/{shell}/cwd/open"));
        let engine = parent(&guard);
        let keeper = children(&engine).into_iter().find(|pid| command_line(pid).ends_with("container\0")).unwrap();
        site.shell(&match victim {
            "keeper" => format!("kill -9 {keeper}; while [ -e /proc/{keeper}/ns/mnt ]; do sleep 0.05; done; {open}"),
            "guard" => format!("kill -9 {guard}"),
            "engine" => format!("kill -9 {engine}"),
            _ => open,
        });
        wait_for(|| (command_line(&shell) + &command_line(&keeper)).is_empty().then_some(()));
        seen.push(shell);
    }
    run.ends_with(0);
    assert_eq!(site.text("out"), "one+");
    assert_eq!(site.shell("find . -name upper"), "");
}
