use super::*;

const LEASE: Time = Time::from_secs(10);
const ROOT: EngineId = 0;
const CHILD: EngineId = 1;

fn at(seconds: u64) -> Time {
    Time::from_secs(seconds)
}

fn peer(id: EngineId) -> Peer {
    Peer { id, address: ([127, 0, 0, 1], 1).into() }
}

fn parent() -> Leases {
    let leases = Leases::of_root(LEASE);
    leases.adopt(CHILD, at(0));
    leases
}

fn child() -> Leases {
    Leases::of_child(at(0), LEASE, peer(ROOT))
}

/// Each one's receiver, and in seconds when it was asked for and its length.
fn grants(renewals: Renewals) -> Vec<(EngineId, u64, u64)> {
    let grant = |(to, message): (Peer, Message)| match message.0 {
        Body::Lease(Lease::Grant { sent, length, .. }) => Some((to.id, sent.as_secs(), length.as_secs())),
        _ => None,
    };
    renewals.messages.into_iter().filter_map(grant).collect()
}

fn ask(parent: &Leases, now: u64, sent: u64) -> Vec<(EngineId, u64, u64)> {
    grants(parent.handle(at(now), peer(CHILD), &Message(Body::Lease(Lease::Ask { sent: at(sent), working: false }))))
}

fn grant(child: &Leases, now: u64, from: EngineId, sent: u64, length: u64) -> Renewals {
    child.handle(
        at(now),
        peer(from),
        &Message(Body::Lease(Lease::Grant { sent: at(sent), length: at(length), at: at(now) })),
    )
}

fn expiry(parent: &Leases) -> Time {
    parent.heard_after(None).unwrap().0 + LEASE
}

#[test]
fn a_child_stops_before_its_parent_gives_it_up() {
    let (child, parent) = (child(), parent());
    assert_eq!(ask(&parent, 5, 3), [(CHILD, 3, 10)]);
    assert_eq!(grant(&child, 6, ROOT, 3, 10).until, Some(at(13)));
    assert_eq!((child.expiry(), expiry(&parent)), (at(13), at(15)));
}

#[test]
fn neither_end_repeats_itself() {
    let (child, parent) = (child(), parent());
    assert_eq!((ask(&parent, 5, 5).len(), ask(&parent, 5, 5).len()), (1, 0));
    assert_eq!([(); 2].map(|()| grant(&child, 5, ROOT, 5, 10).until), [Some(at(15)), None]);
}

#[test]
fn a_late_copy_of_an_ask_changes_nothing() {
    let parent = parent();
    let answers = [(1, 1), (2, 2), (6, 1), (7, 2)].map(|(now, sent)| ask(&parent, now, sent)).concat();
    assert_eq!((answers, expiry(&parent)), (vec![(CHILD, 1, 10), (CHILD, 2, 10)], at(12)));
}

#[test]
fn a_grant_follows_the_parents_own_lease() {
    let parent = child();
    _ = grant(&parent, 0, ROOT, 0, 8);
    parent.adopt(CHILD, at(0));
    assert_eq!((ask(&parent, 5, 5), ask(&parent, 5, 5)), (vec![(CHILD, 5, 3)], vec![]));
    assert_eq!(grants(grant(&parent, 7, ROOT, 7, 10)), [(CHILD, 5, 10)]);
}

#[test]
fn a_late_ask_is_granted_all_of_the_parents_lease_but_the_quickest_recent_delay() {
    let parent = parent();
    _ = parent.hold_run_until(at(0), at(12));
    // The child's clock is 100 s ahead. Its first ask takes 1 s, and the others 4 s.
    ask(&parent, 2, 101);
    assert_eq!(ask(&parent, 7, 103), [(CHILD, 103, 8)]);
    _ = parent.hold_run_until(at(0), at(17));
    assert_eq!(ask(&parent, 12, 108), [(CHILD, 108, 5)]);
}

#[test]
fn a_grant_ends_before_another_root_could_start_commands() {
    let root = parent();
    _ = root.hold_run_until(at(0), at(10));
    assert_eq!((ask(&root, 2, 2), ask(&root, 2, 2)), (vec![(CHILD, 2, 8)], vec![]));
    assert_eq!(grants(root.hold_run_until(at(0), at(13))), [(CHILD, 2, 10)]);
    assert_eq!(ask(&root, 13, 13), []);
}

#[test]
fn an_engine_that_starts_late_stops_before_another_root_could_start_commands() {
    let (root, child) = (Leases::of_root(LEASE), Leases::of_child(at(2), LEASE, peer(ROOT)));
    _ = root.hold_run_until(at(0), at(10));
    assert_eq!(child.granted(), None);
    root.adopt(CHILD, at(3));
    let Lease::Adopt { length, .. } = root.adoption(at(3), CHILD) else { panic!("no adoption") };
    child.on_adopted(peer(ROOT), 1, length);
    assert_eq!((child.granted(), child.expiry()), (Some(at(9)), at(9)));
}

#[test]
fn an_adoption_takes_nothing_from_an_engine_that_has_waited_long() {
    let child = child();
    [9, 18, 20].into_iter().for_each(|now| _ = grant(&child, now, ROOT, now, 10));
    child.on_adopted(peer(ROOT), 1, LEASE);
    assert_eq!(child.granted(), Some(at(30)));
}

#[test]
fn a_core_whose_clock_is_behind_counts_from_the_last_grant() {
    let root = Leases::of_root(LEASE);
    assert_eq!(ask(&root, 1, 1), []);
    root.expect(CHILD);
    assert_eq!(ask(&root, 8, 8), [(CHILD, 8, 10)]);
    root.adopt(CHILD, at(2));
    assert_eq!((root.take_expired(at(17)), root.take_expired(at(18))), (None, Some(CHILD)));
    assert_eq!(ask(&root, 18, 18), []);
}

#[test]
fn a_lease_that_has_run_out_or_been_given_up_is_not_renewed() {
    let (lapsed, ending) = (child(), child());
    ending.give_up();
    assert_eq!((grant(&lapsed, 10, ROOT, 9, 10).until, grant(&ending, 5, ROOT, 5, 10).until), (None, None));
    assert!(lapsed.tick(at(10)).messages.is_empty() && ending.tick(at(5)).messages.is_empty());
}

#[test]
fn a_grant_that_makes_no_sense_is_not_taken_ahead_of_the_core() {
    for (from, sent, length) in [(ROOT, 6, 10), (ROOT, 5, 11), (7, 5, 10)] {
        assert_eq!(grant(&child(), 5, from, sent, length).until, None);
    }
}

#[test]
fn asks_are_made_for_a_late_core_until_it_is_stuck() {
    let child = child();
    _ = child.ask(at(0), false);
    assert!(child.tick(child.next_ask()).messages.is_empty());
    let asked_at = |now: &u64| {
        _ = grant(&child, *now, ROOT, *now, 10);
        !child.tick(at(*now)).messages.is_empty()
    };
    assert_eq!((3..60).step_by(3).filter(asked_at).last(), Some(27));
}

fn vouch(root: &Leases, now: u64, from: EngineId, contact: u64) -> Vec<(EngineId, u64, u64)> {
    grants(root.handle(
        at(now),
        peer(from),
        &Message(Body::Lease(Lease::Vouch { sent: at(now), contact: at(contact) })),
    ))
}

/// Engines 1, 2 and 3, each below the one before. The first two have vouched until 8 s and 9 s.
fn root_of_chain() -> Leases {
    let root = parent();
    [(1, None), (2, Some(1)), (3, Some(2))].into_iter().for_each(|(engine, parent)| root.place(engine, parent));
    assert_eq!((vouch(&root, 1, 1, 8), vouch(&root, 1, 2, 9)), (vec![], vec![(2, 1, 7)]));
    root
}

#[test]
fn the_root_grants_up_to_the_earliest_contact_above_and_again_when_that_is_later() {
    let root = root_of_chain();
    assert_eq!(vouch(&root, 2, 3, 12), [(3, 2, 6)]);
    assert_eq!(vouch(&root, 3, 1, 13), [(2, 1, 10), (3, 2, 7)]);
}

#[test]
fn the_root_grants_nothing_below_an_engine_that_it_has_let_go() {
    let root = root_of_chain();
    root.close(1);
    assert_eq!((vouch(&root, 2, 1, 12), vouch(&root, 2, 3, 12)), (vec![], vec![]));
}

#[test]
fn a_deep_engine_stops_before_another_root_could_start_commands() {
    let root = root_of_chain();
    _ = root.hold_run_until(at(1), at(5));
    assert_eq!(vouch(&root, 2, 3, 12), [(3, 2, 3)]);
    assert_eq!(grants(root.hold_run_until(at(3), at(13))), [(3, 2, 6)]);
}

#[test]
fn a_deep_engine_vouches_by_the_quickest_word_from_the_root_and_takes_no_more_than_its_contact() {
    let (deep, parent) = (child(), 2);
    deep.on_adopted(peer(parent), DEEP_MIN, LEASE);
    // The root's clock is 100 s ahead. Its first grant takes 1 s, and its second 3 s.
    for (made, now) in [(101, 2), (102, 5)] {
        let grant = Lease::Grant { sent: at(1), length: LEASE, at: at(made) };
        assert_eq!(deep.on_message(at(now), peer(ROOT), &grant).until, None);
    }
    let sent = grant(&deep, 7, parent, 6, 1).messages;
    assert!(matches!(sent[..], [(_, Message(Body::Lease(Lease::Vouch { contact, .. })))] if contact == at(115)));
    assert_eq!(grant(&deep, 8, ROOT, 7, 10).until, Some(at(16)));
}
