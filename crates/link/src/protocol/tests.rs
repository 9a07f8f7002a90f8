//! Two sessions on a virtual clock, joined by wires that cut bytes anywhere, break, and go silent.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;

use super::frame::Portion;
use super::session::FIRST_BULK;
use super::*;
use crate::TrafficClass;

const SILENCE: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(1);

/// One connection. Each array is indexed by side.
#[derive(Default)]
struct Wire {
    pipe: usize,
    rank: u64,
    dialler: usize,
    /// Whether the side has been offered the connection.
    offered: [bool; 2],
    attached: [bool; 2],
    inbound: [VecDeque<u8>; 2],
    decoders: [Decoder; 2],
    /// Half-open: nothing passes, not even the news that it was closed.
    silent: bool,
}

struct World {
    rng: Rng,
    now: Instant,
    sessions: [Session; 2],
    incarnations: [u64; 2],
    wires: Vec<Wire>,
    received: [Vec<Bytes>; 2],
    /// The most bytes that cross a wire in a tick.
    speed: usize,
    dials: u64,
    /// Connections that were doubted or given up for their silence.
    silences: u64,
}

impl World {
    fn new(seed: u64) -> World {
        let distance = [Distance::SameMachine, Distance::Remote][seed as usize % 2];
        let now = Instant::now();
        World {
            rng: Rng::with_seed(seed),
            now,
            sessions: [0, 1].map(|side| Session::new(now, SILENCE, distance, Upkeep::CheckAfterBreak, seed + side)),
            incarnations: [0, 0],
            wires: Vec::new(),
            received: Default::default(),
            speed: 400,
            dials: 0,
            silences: 0,
        }
    }

    fn send(&mut self, side: usize, class: TrafficClass, message: Bytes) {
        let cut = self.rng.usize(..=message.len());
        self.sessions[side].push(self.now, class, Message::new(vec![message.slice(..cut), message.slice(cut..)]));
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            self.now += TICK;
            for side in 0..2 {
                (0..self.wires.len()).for_each(|wire| self.offer(side, wire));
                (0..self.wires.len()).for_each(|wire| self.exchange(side, wire));
                (0..self.sessions[side].pipes().len()).for_each(|pipe| self.act(side, pipe));
            }
            self.wires.retain(|wire| wire.offered != [true; 2] || wire.attached != [false; 2]);
        }
    }

    fn offer(&mut self, side: usize, index: usize) {
        let Wire { pipe: number, rank, dialler, offered, .. } = self.wires[index];
        if offered[side] || self.rng.u8(..3) > 0 {
            return;
        }
        self.wires[index].offered[side] = true;
        let terms =
            Terms { rank, incarnation: self.incarnations[1 - side], dialled_here: dialler == side, relayed: false };
        let pipe = self.sessions[side].pipe(self.now, number);
        if dialler == side {
            pipe.handle_dial_outcome(self.now, DialOutcome::Connected);
        }
        if pipe.would_attach(terms) {
            pipe.attach(self.now, terms, &mut Vec::new());
            self.wires.iter_mut().filter(|wire| wire.pipe == number).for_each(|wire| wire.attached[side] = false);
            self.wires[index].attached[side] = true;
        }
    }

    fn exchange(&mut self, side: usize, index: usize) {
        let wire = &mut self.wires[index];
        if !wire.attached[side] {
            return;
        }
        let pipe = self.sessions[side].pipe(self.now, wire.pipe);
        let count = if wire.silent { 0 } else { self.rng.usize(1..=self.speed).min(wire.inbound[side].len()) };
        if count > 0 {
            let (mut frames, mut arrivals) = (Vec::new(), Arrivals::default());
            wire.decoders[side].feed(&wire.inbound[side].drain(..count).collect::<Vec<_>>(), &mut frames).unwrap();
            pipe.handle_read(self.now, frames, wire.decoders[side].is_inside_frame(), &mut arrivals).unwrap();
            self.received[side].extend(arrivals.messages);
        } else if !wire.silent && wire.offered[1 - side] && !wire.attached[1 - side] {
            wire.attached[side] = false;
            return pipe.detach(self.now, Ending::Broken, &mut Vec::new());
        }
        let budget = if wire.inbound[1 - side].len() < 1000 { self.rng.usize(1..600) } else { 0 };
        let mut pieces = Vec::new();
        self.sessions[side].poll_transmit(self.now, wire.pipe, budget, None, &mut pieces);
        wire.inbound[1 - side].extend(pieces.iter().flat_map(Piece::as_slice));
    }

    fn act(&mut self, side: usize, number: usize) {
        let pipe = self.sessions[side].pipe(self.now, number);
        match pipe.poll_action(self.now, &mut Vec::new()) {
            Some(Action::Dial { .. }) => {
                self.dials += 1;
                self.silences += u64::from(pipe.terms().is_some());
                self.wires.push(Wire { pipe: number, rank: self.dials, dialler: side, ..Wire::default() });
            }
            Some(Action::TryDirect { .. }) => unreachable!("no wire is relayed"),
            Some(Action::HangUp(ending)) => {
                self.silences += u64::from(ending == Ending::Broken);
                pipe.detach(self.now, ending, &mut Vec::new());
                self.wires.iter_mut().filter(|wire| wire.pipe == number).for_each(|wire| wire.attached[side] = false);
            }
            None => {}
        }
    }

    fn harm_a_wire(&mut self) {
        let (side, half_open) = (self.rng.usize(..2), self.rng.bool());
        let Some(wire) = self.rng.choice(&mut self.wires) else { return };
        wire.silent |= half_open;
        if !half_open && std::mem::take(&mut wire.attached[side]) {
            wire.inbound[1 - side].clear();
            self.sessions[side].pipe(self.now, wire.pipe).detach(self.now, Ending::Broken, &mut Vec::new());
        }
    }

    fn is_at_rest(&mut self) -> bool {
        let mut pipes = self.sessions.iter_mut().flat_map(Session::pipes);
        pipes.all(|pipe| pipe.poll_timeout(true).is_none() && pipe.unwritten_bytes() == 0)
    }
}

#[test]
fn messages_arrive_exactly_once_whatever_happens_to_connections() {
    let mut silences = 0;
    for seed in 0..200 {
        let mut world = World::new(seed);
        let mut sent: [[Vec<Bytes>; 2]; 2] = Default::default();
        for number in 0..200u32 {
            let (side, class) = (world.rng.usize(..2), world.rng.usize(..2));
            let padding = vec![seed as u8; world.rng.usize(..900)];
            let message = Bytes::from([&[class as u8][..], &number.to_be_bytes(), &padding].concat());
            sent[side][class].push(message.clone());
            world.send(side, [TrafficClass::Control, TrafficClass::Bulk][class], message);
            if world.rng.u8(..10) == 0 {
                world.harm_a_wire();
            }
            let pause = world.rng.u32(..12);
            world.run(TICK * pause);
        }
        world.run(SILENCE * 10);
        for (received, [control, bulk]) in world.received.iter().rev().zip(sent) {
            let (got_control, mut got_bulk): (Vec<_>, Vec<_>) = received.iter().cloned().partition(|got| got[0] == 0);
            got_bulk.sort();
            assert!(got_control == control && got_bulk == bulk, "seed {seed}");
        }
        assert!(world.is_at_rest(), "seed {seed}");
        silences += world.silences;
    }
    assert!(silences > 200, "too few half-open connections were reached");
}

#[test]
fn a_message_that_takes_many_timeouts_on_a_slow_link_keeps_its_connection() {
    let mut world = World::new(1);
    world.speed = 6;
    world.send(0, TrafficClass::Control, vec![7; 10_000].into());
    world.run(SILENCE * 10);
    assert!(world.received[1].is_empty());
    world.run(SILENCE * 10);
    assert_eq!((world.received[1].len(), world.dials), (1, 1));
}

#[test]
fn a_half_open_connection_is_replaced_at_the_silence_timeout() {
    let mut world = World::new(2);
    world.send(0, TrafficClass::Control, "first".into());
    world.run(SILENCE);
    world.wires[0].silent = true;
    world.send(0, TrafficClass::Control, "second".into());
    world.run(SILENCE);
    assert_eq!(world.silences, 0);
    world.run(TICK);
    assert_eq!(world.silences, 1);
    world.run(SILENCE / 4);
    assert_eq!(world.received[1], ["first", "second"]);
}

#[test]
fn a_doubted_control_connection_is_kept_while_no_other_can_be_made() {
    let World { now, sessions: [mut session, _], .. } = World::new(1);
    let (pipe, terms) = (session.control(), Terms { rank: 1, incarnation: 1, dialled_here: true, relayed: false });
    pipe.attach(now, terms, &mut Vec::new());
    pipe.push(now, Message::new(vec!["ask".into()]));
    pipe.poll_transmit(now, 100, None, &mut Vec::new());
    for silences in 1..4 {
        assert!(matches!(pipe.poll_action(now + SILENCE * silences, &mut Vec::new()), Some(Action::Dial { .. })));
        pipe.handle_dial_outcome(now + SILENCE * silences, DialOutcome::Failed);
    }
    assert_eq!(pipe.poll_action(now + SILENCE * 4, &mut Vec::new()), Some(Action::HangUp(Ending::Broken)));
}

#[test]
fn bulk_to_a_remote_peer_waits_while_control_gets_no_answer() {
    let mut world = World::new(1);
    world.send(0, TrafficClass::Control, "first".into());
    world.run(SILENCE);
    world.wires[0].silent = true;
    world.speed = 1000;
    (0..100).for_each(|_| world.send(0, TrafficClass::Bulk, vec![0; 1000].into()));
    for _ in 0..SILENCE.as_millis() * 10 {
        world.run(TICK);
        world.wires.iter_mut().for_each(|wire| wire.silent |= wire.pipe == CONTROL);
    }
    assert!((2..=18).contains(&world.received[1].len()), "no more than the first window");
    world.run(SILENCE * 20);
    assert_eq!(world.received[1].len(), 101);
}

#[test]
fn bulk_on_a_slow_short_link_keeps_to_one_pipe_and_so_to_its_order() {
    let mut world = World::new(1);
    world.send(0, TrafficClass::Control, "first".into());
    world.run(SILENCE);
    for number in 0..30 {
        world.send(0, TrafficClass::Bulk, vec![number; 60_000].into());
        world.run(TICK * 20);
    }
    world.run(Duration::from_secs(20));
    assert_eq!(Vec::from_iter(world.received[1][1..].iter().map(|message| message[0])), Vec::from_iter(0..30));
}

#[test]
fn a_socket_that_is_full_before_anything_is_written_is_given_up_too() {
    let mut world = World::new(7);
    world.send(0, TrafficClass::Control, "first".into());
    world.run(SILENCE);
    world.wires[0].silent = true;
    world.wires[0].inbound[1].extend([0; 1000]);
    world.send(0, TrafficClass::Control, "second".into());
    world.run(SILENCE * 2);
    assert_eq!(world.received[1], ["first", "second"]);
}

#[test]
fn a_request_to_dial_replaces_an_old_connection_but_not_one_that_it_crossed() {
    let mut world = World::new(8);
    world.send(0, TrafficClass::Bulk, "hello".into());
    for (wait, expected_dials) in [(SILENCE / 10, 1), (SILENCE, 2)] {
        world.run(wait);
        world.sessions[0].pipe(world.now, FIRST_BULK).reconnect(world.now);
        world.run(SILENCE / 10);
        assert_eq!(world.dials, expected_dials);
    }
}

#[test]
fn simultaneous_dials_settle_on_one_connection() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        (0..2).for_each(|side| world.send(side, TrafficClass::Control, "hello".into()));
        world.run(SILENCE);
        assert_eq!(world.received, [["hello"], ["hello"]], "seed {seed}");
        assert_eq!(world.wires.len(), 1, "seed {seed}");
    }
}

#[test]
fn forgetting_drops_bulk_flushes_control_and_spares_later_messages() {
    let mut world = World::new(3);
    world.send(0, TrafficClass::Bulk, "dropped".into());
    world.send(0, TrafficClass::Control, "farewell".into());
    world.sessions[0].forget(world.now);
    world.send(0, TrafficClass::Bulk, "later".into());
    world.run(SILENCE * 5);
    world.received[1].sort();
    assert_eq!(world.received[1], ["farewell", "later"]);
}

#[test]
fn a_peer_that_starts_afresh_is_heard_and_hears() {
    let mut world = World::new(4);
    for (incarnation, text) in [(1, "before"), (2, "after")] {
        world.sessions[0] = Session::new(world.now, SILENCE, Distance::SameMachine, Upkeep::CheckAfterBreak, 0);
        world.incarnations[0] = incarnation;
        world.wires.iter_mut().for_each(|wire| wire.attached[0] = false);
        (0..2).for_each(|side| world.send(side, TrafficClass::Control, text.into()));
        world.run(SILENCE);
    }
    assert_eq!(world.received, [["before", "after"], ["before", "after"]]);
}

#[test]
fn only_a_lasting_backlog_opens_another_bulk_pipe() {
    let mut world = World::new(4);
    let large = Bytes::from(vec![0; 2 << 20]);
    for expected_wires in [1, 1, 2] {
        world.send(0, TrafficClass::Bulk, large.clone());
        world.run(SILENCE / 4);
        assert_eq!(world.wires.len(), expected_wires);
    }
    assert_eq!(world.sessions[0].push(world.now, TrafficClass::Bulk, Message::new(vec![large])).0, FIRST_BULK + 1);
}

#[test]
fn a_message_arrives_although_no_connection_lasts_for_all_of_it() {
    let mut world = World::new(1);
    let message = Bytes::from_iter((0..500_000).map(|at: u32| (at % 251) as u8));
    world.speed = 1000;
    world.send(0, TrafficClass::Control, message.clone());
    for _ in 0..12 {
        world.run(SILENCE * 3);
        world.wires.clear();
        world.sessions.iter_mut().for_each(|it| it.control().detach(world.now, Ending::Broken, &mut Vec::new()));
    }
    assert!(world.received[1] == [message]);
}

#[test]
fn a_relayed_connection_is_closed_once_it_rests() {
    let World { now, sessions: [mut session, _], .. } = World::new(1);
    let (pipe, terms) = (session.control(), Terms { rank: 1, incarnation: 1, dialled_here: true, relayed: true });
    pipe.attach(now, terms, &mut Vec::new());
    assert_eq!(pipe.poll_action(now + SILENCE, &mut Vec::new()), None);
    assert_eq!(pipe.poll_action(now + SILENCE * 2, &mut Vec::new()), Some(Action::HangUp(Ending::Closed)));
}

#[test]
fn impossible_frames_are_violations() {
    for (bytes, later_bytes) in [(crate::MESSAGE_BYTES_MAX + 1, 0), (1, crate::MESSAGE_BYTES_MAX)] {
        let too_long = Piece::message_header(Portion::Whole, bytes, later_bytes);
        assert_eq!(Decoder::default().feed(too_long.as_slice(), &mut Vec::new()), Err(Violation));
    }
    assert_eq!(Decoder::default().feed(&[0xff; 9], &mut Vec::new()), Err(Violation));

    let message = || Frame::Message(Portion::Whole, Default::default());
    let last_number = Frame::Signal(Signal::Number(u64::MAX));
    for frames in [vec![Frame::Signal(Signal::Ack(1))], vec![message()], vec![last_number, message()]] {
        let World { now, sessions: [mut session, _], .. } = World::new(6);
        let terms = Terms { rank: 1, incarnation: 1, dialled_here: true, relayed: false };
        session.control().attach(now, terms, &mut Vec::new());
        assert_eq!(session.control().handle_read(now, frames, false, &mut Arrivals::default()), Err(Violation));
    }
}
