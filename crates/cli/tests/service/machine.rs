//! The service shares its machine: with other users, and with whatever fills its disk.

use crate::support::{Service, assert_contains, eventually};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The files in a folder that another user can reach and read.
fn open_files(path: &Path) -> Vec<PathBuf> {
    match fs::metadata(path) {
        Ok(file) if offshoot_os::file_mode(&file) & 0o077 == 0 => Vec::new(),
        Ok(file) if file.is_file() => vec![path.into()],
        _ => fs::read_dir(path).into_iter().flatten().flat_map(|entry| open_files(&entry.unwrap().path())).collect(),
    }
}

#[test]
fn other_users_see_no_parameter_in_a_data_folder_that_is_open_to_all() {
    let mut service = Service::stopped();
    service.write(".offshoot/service/queue.db", "");
    for (name, mode) in [(".offshoot/service", 0o755), (".offshoot/service/queue.db", 0o644)] {
        offshoot_os::set_file_mode(&service.path(name), mode).unwrap();
    }
    service.start(&[]);
    let id = service.submit_held("confidential");
    let command_line =
        Command::new("ps").args(["-ww", "-o", "args", "-p", &service.root_pid(&id).to_string()]).output();
    let command_line = String::from_utf8(command_line.unwrap().stdout).unwrap();
    assert!(command_line.contains("held.flow") && !command_line.contains("confidential"), "{command_line}");
    let open = open_files(&service.path(".offshoot/service"));
    assert!(open.iter().all(|file| !file.to_string_lossy().contains("queue.db")), "{open:?}");
    assert!(open.iter().all(|file| !String::from_utf8_lossy(&fs::read(file).unwrap()).contains("confidential")));
    service.release("confidential");
    service.expect_output(&id, "confidential");
}

#[test]
fn a_chatty_command_keeps_to_the_limit_and_hides_neither_its_end_nor_its_neighbours() {
    let service = Service::new(&["--log-limit", "2MiB"]);
    let program = r#"treatment main() {
        let chatty = try { sh('''seq 3000000 >&2''') }
        let later = sh('''echo the true cause >&2; exit 1''', after: [chatty.failures])
    }"#;
    service.write("p.flow", program);
    let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
    service.expect(&id, "failed");
    for name in ["stderr", "state/commands.log"] {
        let text = fs::read(service.run_path(&id, name)).unwrap();
        assert!(text.len() <= 2 << 20, "{name} has {} bytes", text.len());
        for part in ["1000\n", "bytes are left out here", "3000000\n", "the true cause\n"] {
            assert_contains(String::from_utf8_lossy(&text), part);
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs root"]
fn runs_wait_while_the_disk_is_full_and_lose_none_of_their_resumes() {
    use rustix::thread::{UnshareFlags, unshare_unsafe};
    let mut service = Service::stopped();
    let data = service.path(".offshoot/service");
    fs::create_dir_all(&data).unwrap();
    // It outlives the thread, whose mount would keep its folder from being removed.
    let service = &mut service;
    let test = move || {
        // SAFETY: only `FILES` could invalidate the descriptors of other threads.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        assert!(Command::new("mount").args(["--make-rprivate", "/"]).status().unwrap().success());
        assert!(
            Command::new("mount")
                .args(["-t", "tmpfs", "-o", "size=16m", "tmpfs"])
                .arg(&data)
                .status()
                .unwrap()
                .success()
        );
        service.start(&["--concurrency", "1", "--resumes", "0"]);
        let first = service.submit_held("first");
        let queued = ["a", "b", "c"].map(|name| (service.submit(&service.submission(name)), name));
        // A probe of the service's that is under way holds room, which it frees afterwards.
        eventually("the notice", || {
            let mut filler = fs::File::options().create(true).append(true).open(data.join("filler")).unwrap();
            std::io::Write::write_all(&mut filler, &vec![1; 16 << 20]).unwrap_err();
            service.get(&format!("/v1/runs/{}", queued[0].0));
            service.read("service.log").contains("disk is full").then_some(())
        });
        offshoot_os::kill_process(service.root_pid(&first)).unwrap();
        let waits = format!("run {first} waits, since the data folder's disk is full");
        eventually("the run's wait", || service.read("service.log").contains(&waits).then_some(()));
        service.release("first");
        fs::remove_file(data.join("filler")).unwrap();
        for (id, name) in queued.into_iter().chain([(first, "first")]) {
            assert_eq!(service.expect_output(&id, name)["deaths"], 0);
        }
        service.kill();
    };
    std::thread::scope(|scope| scope.spawn(test).join()).unwrap();
}

/// As NFS does, this refuses a lock that the way in which its file was opened doesn't allow.
#[cfg(target_os = "linux")]
const STRICT_LOCKS: &str = "
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <fcntl.h>
    #include <sys/file.h>
    int flock(int file, int kind) {
        int access = fcntl(file, F_GETFL) & O_ACCMODE, (*real)(int, int) = dlsym(RTLD_NEXT, \"flock\");
        int is_refused = access == O_RDONLY ? kind & LOCK_EX : access == O_WRONLY && kind & LOCK_SH;
        return is_refused ? (errno = EBADF, -1) : real(file, kind);
    }";

#[test]
#[cfg(target_os = "linux")]
fn a_restart_finds_its_runs_under_the_locking_rules_of_nfs() {
    let mut service = Service::stopped();
    service.write("locks.c", STRICT_LOCKS);
    let compiler = Command::new("cc")
        .args(["-shared", "-fPIC", "-o", "locks.so", "locks.c"])
        .current_dir(&service.folder)
        .status();
    assert!(compiler.unwrap().success());
    // The loader would split the folder's own name at its space.
    let library = tempfile::NamedTempFile::new_in(crate::places::disk()).unwrap().into_temp_path();
    fs::copy(service.path("locks.so"), &library).unwrap();
    service.environment.push(("LD_PRELOAD", library.canonicalize().unwrap().to_string_lossy().into()));
    service.start(&["--resumes", "0"]);
    let id = service.submit_held("a");
    service.kill();
    service.start(&["--resumes", "0"]);
    assert_contains(&service.get(&format!("/v1/runs/{id}/status"))["engines"], "held");
    service.release("a");
    service.expect_output(&id, "a");
    assert_eq!(service.starts("a"), 1);
}
