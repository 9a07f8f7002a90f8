//! Connections break, and nothing restarts unless that lasts longer than the lease.

use crate::support::namespace::{Namespace, isolated};
use crate::support::*;
use std::time::Duration;

const SIZE: usize = 160 * MIB;

/// Runs `nested.flow` while `faults` hit it.
#[track_caller]
fn resumes(folder: &Folder, options: &str, faults: impl FnOnce(&mut Run<'_>)) {
    let expected = xor(folder.input("in", SIZE), NESTED_MASK);
    let mut run = folder.start(&printing_program("nested"), &format!("source=in --memory 64MiB {options}"));
    faults(&mut run);
    let ended = run.succeeds();
    assert_same(&ended.stdout, &expected);
    ended.assert_nothing_restarted();
    ended.assert_kept_to(64);
}

fn reset_at_random_offsets(namespace: &Namespace, run: &mut Run<'_>, times: usize) {
    let mut dice = fastrand::Rng::with_seed(1);
    let mut offsets: Vec<_> = (0..times).map(|_| dice.usize(1..SIZE)).collect();
    offsets.sort();
    let reset = |offset| {
        run.read_to(offset);
        namespace.reset_connections()
    };
    assert!(offsets.into_iter().map(reset).sum::<usize>() >= times);
}

#[test]
#[ignore = "needs root and nftables"]
fn resets_at_50_offsets_restart_nothing() {
    for options in ["", "--relay"] {
        isolated(|namespace, folder| resumes(folder, options, |run| reset_at_random_offsets(namespace, run, 50)));
    }
}

#[test]
#[ignore = "needs root and nftables"]
fn resets_restart_nothing_when_round_trips_take_40_ms() {
    isolated(|namespace, folder| {
        namespace.lengthen_round_trips(Duration::from_millis(40));
        resumes(folder, "", |run| reset_at_random_offsets(namespace, run, 4));
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn half_open_connections_are_replaced_within_the_lease() {
    isolated(|namespace, folder| {
        resumes(folder, "", |run| {
            run.read_to(10 * MIB);
            namespace.silence_connections_of(run.engine_at(2).pid);
            run.read_to(80 * MIB);
            namespace.silence_connections_of(run.pid());
        });
        assert!(namespace.has_dropped_packets());
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_missed_renewal_and_a_reset_restart_nothing() {
    isolated(|namespace, folder| {
        resumes(folder, "--lease 10s", |run| {
            run.read_to(10 * MIB);
            namespace.drop_packets("ip protocol tcp");
            keep_up_for(3.0);
            assert!(namespace.has_dropped_packets() && namespace.reset_connections() > 0);
            namespace.heal();
        });
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_full_slow_link_and_busy_cores_lose_no_engine() {
    isolated(|namespace, folder| {
        namespace.tool("tc qdisc add dev lo root tbf rate 200mbit burst 256kb latency 50ms");
        super::orphans::check_busy_tree(folder);
    });
}

/// Lets a child finish while the network is down, until `outage` returns. Gives the output and the events.
fn finish_while_cut_off(lease: &str, outage: impl FnOnce(&mut Run<'_>) + Send) -> (String, Events) {
    let mut result = None;
    isolated(|namespace, folder| {
        let body = "sh('''[ -e \"$LC_TEST_FOLDER/go.released\" ] || hold go; tally done''', freeze: false) on engine() | stdout()";
        let mut run = folder.start_body(body, &format!("--lease {lease}"));
        run.until_held("go", 1);
        namespace.drop_packets("ip protocol tcp");
        folder.release("go");
        run.until_held("done", 1);
        outage(&mut run);
        assert!(namespace.has_dropped_packets() && !run.has_ended());
        namespace.heal();
        let ended = run.succeeds();
        result = Some((ended.text().to_owned(), ended.events));
    });
    result.unwrap()
}

#[test]
#[ignore = "needs root and nftables"]
fn a_completion_is_delivered_again_after_a_short_outage() {
    let (output, events) = finish_while_cut_off("20s", |_| keep_up_for(2.0));
    assert_eq!((&*output, events.lost().len()), ("1\n", 0));
}

#[test]
#[ignore = "needs root and nftables"]
fn a_completion_is_redone_after_an_outage_longer_than_the_lease() {
    let (output, events) = finish_while_cut_off("3s", |run| run.until("it was lost", |it| !it.lost().is_empty()));
    assert_eq!((&*output, events.restarted()), ("2\n", vec!["sh".into()]));
}
