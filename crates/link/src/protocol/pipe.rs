//! An ordered, exactly-once stream of messages in each direction, over one connection at a time.
//!
//! - A message stays in the outbox until it is acknowledged, and a new connection resends from the oldest. The
//!   receiver drops numbers that it has already delivered.
//! - Only a side that awaits an answer watches for silence, and any bytes count as an answer. The other side answers
//!   even part of a message, so a slow link isn't taken for a dead one, and a resting pipe needs no timer.
//! - Where connections compete, both sides keep the one of highest rank. So a relayed one gives way to the first
//!   direct one that can be made.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::assembly::Assembly;
use super::frame::{Frame, Piece, Signal, Violation};
use super::headway::Headway;
use super::outbox::{Message, Outbox};
use super::redial::{DialOutcome, Redial};

/// An acknowledgement waits this long for a message to ride with.
const ACK_DELAY: Duration = Duration::from_millis(5);
/// It doesn't wait once the sender holds this much for it.
const ACK_BYTES: usize = 512 << 10;
/// Dials made with nothing to send: to see whether a peer is still there, or because it asked.
const CHECKING_DIALS: u32 = 3;
/// How often a relayed connection that is in use looks for a direct one, at the least.
const DIRECT_TRY_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// A relayed connection that rests for this many silence timeouts is closed, since it takes the relay's descriptors.
const RESTING_SILENCES: u32 = 2;
/// Requests beyond this are dropped, and their callers try again.
const REQUESTS_MAX: usize = 4096;

/// What the two sides agreed when a connection was made.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Given by the side with the lower id, and higher for each connection.
    pub rank: u64,
    /// Names the peer's session. A new one numbers its messages from zero again.
    pub incarnation: u64,
    pub dialled_here: bool,
    pub relayed: bool,
}

/// What a pipe does about its connection while it has nothing to send.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Upkeep {
    Nothing,
    /// Dial a few times after a break.
    CheckAfterBreak,
    /// Stay connected, and probe after this much quiet.
    KeepAlive(Duration),
}

/// How long a connection may leave data unanswered.
#[derive(Clone, Copy)]
pub struct Patience {
    /// Then another is dialled, while this one still has its chance.
    pub until_redial: Option<Duration>,
    pub until_hang_up: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Broken,
    /// One of the sides meant to close it.
    Closed,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Dial {
        patience: Duration,
    },
    /// Dial the peer itself, and give no outcome. The present connection stays unless that works.
    TryDirect {
        patience: Duration,
    },
    HangUp(Ending),
}

/// What frames brought, for the caller to deal with outside any lock.
#[derive(Default)]
pub struct Arrivals {
    pub messages: Vec<Bytes>,
    pub released: Vec<Message>,
    /// Those that aren't the pipe's own business.
    pub signals: Vec<Signal>,
}

struct Attachment {
    terms: Terms,
    since: Instant,
    heard_at: Instant,
    /// When it last carried a message or a ping. Requests to dial don't count, since they go on while dials fail.
    used_at: Instant,
    /// When the direct path was last tried.
    direct_tried_at: Instant,
    /// When the wait for an answer began, or was last renewed by hearing something.
    waiting_since: Option<Instant>,
    /// When its silence was last put down to a busy peer.
    excused_at: Instant,
    /// The number of the next message to arrive.
    incoming: Option<u64>,
    ack_due: Option<Instant>,
    unacknowledged_bytes: usize,
    probe_due: bool,
    ping_due: bool,
    pong_due: bool,
    requests: Vec<Signal>,
}

/// Messages below `end` are to be dropped, once acknowledged or at `deadline`.
#[derive(Clone, Copy)]
struct Farewell {
    end: u64,
    deadline: Instant,
}

pub struct Pipe {
    silence: Duration,
    patience: Patience,
    upkeep: Upkeep,
    outbox: Outbox,
    headway: Headway,
    assembly: Assembly,
    /// Every message of `peer_incarnation` below this number has been delivered.
    delivered: u64,
    peer_incarnation: Option<u64>,
    attachment: Option<Attachment>,
    redial: Redial,
    /// Dials to make even with nothing to send.
    dials_wanted: u32,
    /// Whether the latest dial found the peer absent, with no connection since.
    absent: bool,
    farewell: Option<Farewell>,
    /// The peer has given up the present connection: it asked for a new one, or is gone.
    superseded: bool,
    /// A ping is sent on each connection until it is answered.
    pinging: bool,
}

impl Pipe {
    pub fn new(now: Instant, silence: Duration, patience: Patience, upkeep: Upkeep, seed: u64) -> Pipe {
        Pipe {
            silence,
            patience,
            upkeep,
            outbox: Outbox::default(),
            headway: Headway::new(now, silence),
            assembly: Assembly::default(),
            delivered: 0,
            peer_incarnation: None,
            attachment: None,
            redial: Redial::new(now, silence, seed),
            dials_wanted: 0,
            absent: false,
            farewell: None,
            superseded: false,
            pinging: false,
        }
    }

    pub fn terms(&self) -> Option<Terms> {
        self.attachment.as_ref().map(|attachment| attachment.terms)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.outbox.unwritten_bytes()
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.outbox.bytes()
    }

    pub fn is_unused(&self) -> bool {
        self.attachment.is_none() && self.outbox.is_empty() && self.redial.next_at().is_some()
    }

    pub fn was_ever_connected(&self) -> bool {
        self.peer_incarnation.is_some()
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        (!self.outbox.is_empty() && self.headway.is_stuck(now))
            || (matches!(self.upkeep, Upkeep::KeepAlive(_)) && self.headway.is_unheard(now))
    }

    /// Says whether it waits for its turn at a full relay, which isn't being stuck.
    pub fn set_queued(&mut self, now: Instant, is_queued: bool) {
        self.headway.set_queued(now, is_queued);
    }

    pub fn was_heard_lately(&self, now: Instant) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| now < attachment.heard_at + self.silence * 2)
    }

    /// The peer is alive, and has yet to read what has reached it. Another connection would only add to its work, so none is
    /// dialled for now. This one is still given up in the end.
    pub fn excuse_silence(&mut self, now: Instant) {
        self.attachment.iter_mut().filter(|it| !it.terms.relayed).for_each(|it| it.excused_at = now);
    }

    pub fn shuns_direct(&self, now: Instant) -> bool {
        self.headway.shuns_direct(now)
    }

    pub fn push(&mut self, now: Instant, message: Message) {
        if self.outbox.is_empty() {
            self.headway.note_moved(now);
        }
        self.outbox.push(message);
    }

    /// Sends a signal on the present connection. Returns whether there is one, with room.
    pub fn request(&mut self, signal: Signal) -> bool {
        let attachment = self.attachment.as_mut().filter(|attachment| attachment.requests.len() < REQUESTS_MAX);
        attachment.map(|attachment| attachment.requests.push(signal)).is_some()
    }

    pub fn ping(&mut self) {
        self.pinging = true;
        self.attachment.iter_mut().for_each(|attachment| attachment.ping_due = true);
    }

    pub fn is_pinging(&self) -> bool {
        self.pinging
    }

    pub fn connect(&mut self) {
        self.dials_wanted = self.dials_wanted.max(1);
    }

    /// The peer has no connection and asks for one. A young connection may have crossed with the request, and stays.
    pub fn reconnect(&mut self, now: Instant) {
        self.superseded = self.attachment.as_ref().is_some_and(|attachment| attachment.since + self.silence / 2 <= now);
        self.dials_wanted = CHECKING_DIALS;
    }

    /// Asks for acknowledgements at once in both directions. Returns a mark for [`Pipe::is_flushed`].
    pub fn hurry(&mut self, now: Instant) -> u64 {
        if let Some(attachment) = &mut self.attachment {
            attachment.probe_due |= !self.outbox.is_empty();
            attachment.ack_due = attachment.ack_due.map(|_| now);
        }
        self.outbox.end()
    }

    pub fn is_flushed(&self, mark: u64, hurried_at: Instant) -> bool {
        let ack_due = self.attachment.as_ref().and_then(|attachment| attachment.ack_due);
        self.absent || (self.outbox.first() >= mark && ack_due.is_none_or(|due| due > hurried_at))
    }

    /// Drops the messages queued so far and closes the connection, when they are acknowledged or after `grace`.
    pub fn forget(&mut self, now: Instant, grace: Duration) {
        self.farewell = Some(Farewell { end: self.hurry(now), deadline: now + grace });
        (self.dials_wanted, self.pinging) = (0, false);
        if let Upkeep::KeepAlive(_) = self.upkeep {
            self.upkeep = Upkeep::CheckAfterBreak;
        }
    }

    pub fn would_attach(&self, terms: Terms) -> bool {
        self.terms().is_none_or(|present| terms.rank > present.rank)
    }

    /// Takes a new connection in place of any other.
    pub fn attach(&mut self, now: Instant, terms: Terms, released: &mut Vec<Message>) {
        if self.peer_incarnation.replace(terms.incarnation) != Some(terms.incarnation) {
            (self.delivered, self.assembly) = (0, Assembly::default());
        }
        self.note_if_stalled(now);
        self.outbox.rewind(released);
        (self.dials_wanted, self.absent, self.superseded) = (0, false, false);
        self.attachment = Some(Attachment {
            terms,
            since: now,
            heard_at: now,
            used_at: now,
            direct_tried_at: now,
            waiting_since: None,
            excused_at: now,
            incoming: None,
            // Tells the peer early what it needn't resend.
            ack_due: (self.delivered > 0).then_some(now),
            unacknowledged_bytes: 0,
            probe_due: self.farewell.is_some(),
            ping_due: self.pinging,
            pong_due: false,
            requests: Vec::new(),
        });
    }

    pub fn detach(&mut self, now: Instant, ending: Ending, released: &mut Vec<Message>) {
        self.note_if_stalled(now);
        let Some(attachment) = self.attachment.take() else { return };
        self.outbox.rewind(released);
        self.redial.connection_ended(now, now.saturating_duration_since(attachment.since));
        self.superseded = false;
        // A full relay breaks its tunnels on purpose, and can't tell whether a peer is there.
        let is_worth_checking = ending == Ending::Broken && !attachment.terms.relayed;
        if is_worth_checking && self.upkeep == Upkeep::CheckAfterBreak && self.farewell.is_none() {
            self.dials_wanted = CHECKING_DIALS;
        }
    }

    /// The present connection is about to go.
    fn note_if_stalled(&mut self, now: Instant) {
        let is_silent = |it: &&Attachment| it.heard_at.max(self.headway.moved_at()) + self.silence <= now;
        if let Some(attachment) =
            self.attachment.as_ref().filter(is_silent).filter(|_| self.outbox.has_unacknowledged())
        {
            self.headway.note_stall(now, attachment.terms.relayed);
        }
    }

    pub fn handle_dial_outcome(&mut self, now: Instant, outcome: DialOutcome) {
        self.redial.finish(now, outcome);
        if outcome != DialOutcome::Connected {
            self.headway.trust_direct_again(now);
        }
        self.absent = outcome == DialOutcome::Absent && self.attachment.is_none();
        match (&mut self.attachment, outcome) {
            // The new connection may not be attached yet, and is no reason to dial a third.
            (Some(attachment), DialOutcome::Connected) => {
                attachment.waiting_since = attachment.waiting_since.map(|_| now)
            }
            (Some(_), DialOutcome::Absent) => self.superseded |= self.redial_at().is_some_and(|at| at <= now),
            _ => {}
        }
    }

    /// Takes the frames completed by one read. `unfinished` says that the read stopped inside a frame or a record.
    /// The caller must deliver the messages before it next calls [`Pipe::poll_transmit`], which acknowledges them.
    pub fn handle_read(
        &mut self,
        now: Instant,
        frames: Vec<Frame>,
        unfinished: bool,
        arrivals: &mut Arrivals,
    ) -> Result<(), Violation> {
        let Some(attachment) = &mut self.attachment else { return Ok(()) };
        let (mut ack_soon, mut ack_now, first) = (unfinished, false, self.outbox.first());
        let is_use = |frame: &Frame| matches!(frame, Frame::Message(..) | Frame::Signal(Signal::Ping | Signal::Pong));
        if unfinished || !self.outbox.is_empty() || frames.iter().any(is_use) {
            attachment.used_at = now;
        }
        for frame in frames {
            match frame {
                Frame::Message(portion, message) => {
                    let number = attachment.incoming.ok_or(Violation)?;
                    let next = number.checked_add(1).ok_or(Violation)?;
                    attachment.incoming = Some(next);
                    attachment.unacknowledged_bytes += message.len();
                    ack_soon = true;
                    // A jump forwards passes over messages that the sender dropped, or that an earlier session took.
                    if number > self.delivered {
                        self.assembly = Assembly::default();
                    }
                    if number >= self.delivered {
                        self.delivered = next;
                        arrivals.messages.extend(self.assembly.add(portion, message)?);
                    }
                }
                Frame::Signal(Signal::Number(number)) => attachment.incoming = Some(number),
                Frame::Signal(Signal::Ack(number)) => self.outbox.release_below(number, &mut arrivals.released)?,
                Frame::Signal(Signal::Probe) => ack_now = true,
                Frame::Signal(Signal::Ping) => attachment.pong_due = true,
                Frame::Signal(Signal::Pong) => self.pinging = false,
                Frame::Signal(other) => arrivals.signals.push(other),
            }
        }
        if ack_now || attachment.unacknowledged_bytes >= x!("X_ACK", 512) << 10 {
            attachment.ack_due = Some(now);
        } else if ack_soon {
            attachment.ack_due.get_or_insert(now + ACK_DELAY);
        }
        if self.outbox.first() > first {
            self.headway.note_moved(now);
        }
        self.headway.note_heard(now);
        attachment.heard_at = now;
        attachment.waiting_since = (self.outbox.has_unacknowledged() || self.pinging).then_some(now);
        Ok(())
    }

    /// Gives about `budget` bytes to write. `awaiting` is where an unfinished incoming record claims to end.
    /// A caller that can't write still calls this, with no budget, so that a socket that stays full is given up.
    pub fn poll_transmit(&mut self, now: Instant, mut budget: usize, awaiting: Option<u64>, out: &mut Vec<Piece>) {
        let Some(attachment) = &mut self.attachment else { return };
        if !self.outbox.is_empty() || self.outbox.is_inside_message() || self.pinging {
            attachment.waiting_since.get_or_insert(now);
        }
        if budget == 0 {
            return;
        }
        self.outbox.continue_message(&mut budget, out);
        if self.outbox.is_inside_message() {
            return;
        }
        if attachment.ack_due.is_some_and(|due| due <= now || self.outbox.unwritten_bytes() > 0) {
            (attachment.ack_due, attachment.unacknowledged_bytes) = (None, 0);
            out.push(Signal::Ack(self.delivered).into());
            out.extend(awaiting.map(|offset| Signal::Awaiting(offset).into()));
        }
        out.extend(std::mem::take(&mut attachment.ping_due).then(|| Signal::Ping.into()));
        out.extend(std::mem::take(&mut attachment.pong_due).then(|| Signal::Pong.into()));
        attachment.probe_due |= !attachment.requests.is_empty();
        out.extend(std::mem::take(&mut attachment.requests).into_iter().map(Piece::from));
        self.outbox.start_messages(&mut budget, out);
        if attachment.probe_due && self.outbox.unwritten_bytes() == 0 {
            attachment.probe_due = false;
            out.push(Signal::Probe.into());
            attachment.waiting_since.get_or_insert(now);
        }
    }

    /// The last frames of a connection that is closed on purpose, unless it stopped inside a message.
    pub fn last_words(&self) -> Vec<Piece> {
        if self.outbox.is_inside_message() {
            return Vec::new();
        }
        vec![Signal::Ack(self.delivered).into(), Signal::Close.into()]
    }

    /// After [`Action::HangUp`], the caller must detach.
    pub fn poll_action(&mut self, now: Instant, released: &mut Vec<Message>) -> Option<Action> {
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        if let Some(Farewell { end, deadline }) = self.farewell
            && (self.outbox.first() >= end || self.absent || deadline <= now)
        {
            self.farewell = None;
            self.outbox.release_below(end, released).expect("the outbox's end never moves back");
            if self.attachment.is_some() {
                return Some(Action::HangUp(Ending::Closed));
            }
        }
        if self.superseded || is_due(self.hang_up_at()) {
            return Some(Action::HangUp(Ending::Broken));
        }
        if is_due(self.close_at()) {
            return Some(Action::HangUp(Ending::Closed));
        }
        if is_due(self.keep_alive_at())
            && let Some(attachment) = &mut self.attachment
        {
            (attachment.probe_due, attachment.waiting_since) = (true, Some(now));
        }
        if is_due(self.try_direct_at())
            && let Some(attachment) = &mut self.attachment
        {
            attachment.direct_tried_at = now;
            return Some(Action::TryDirect { patience: self.silence });
        }
        is_due(self.dial_at()).then(|| {
            self.dials_wanted = self.dials_wanted.saturating_sub(1);
            Action::Dial { patience: self.redial.start() }
        })
    }

    /// When to poll again. A caller that can't write has no use for the time of an acknowledgement.
    pub fn poll_timeout(&self, can_write: bool) -> Option<Instant> {
        let ack_due = self.attachment.as_ref().and_then(|attachment| attachment.ack_due).filter(|_| can_write);
        let farewell = self.farewell.map(|farewell| farewell.deadline);
        [
            ack_due,
            farewell,
            self.hang_up_at(),
            self.close_at(),
            self.keep_alive_at(),
            self.try_direct_at(),
            self.dial_at(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// When the connection will first be doubted, if nothing is heard.
    pub fn silent_at(&self) -> Option<Instant> {
        self.redial_at().or(self.hang_up_at())
    }

    fn redial_at(&self) -> Option<Instant> {
        let attachment = self.attachment.as_ref()?;
        Some(attachment.waiting_since?.max(attachment.excused_at) + self.patience.until_redial?)
    }

    fn hang_up_at(&self) -> Option<Instant> {
        Some(self.attachment.as_ref()?.waiting_since? + self.patience.until_hang_up)
    }

    fn close_at(&self) -> Option<Instant> {
        let is_resting = |it: &&Attachment| it.terms.relayed && self.outbox.is_empty() && !self.pinging;
        Some(self.attachment.as_ref().filter(is_resting)?.used_at + self.silence * RESTING_SILENCES)
    }

    fn keep_alive_at(&self) -> Option<Instant> {
        let Upkeep::KeepAlive(period) = self.upkeep else { return None };
        let attachment = self.attachment.as_ref()?;
        attachment.waiting_since.is_none().then_some(attachment.heard_at + period)
    }

    fn try_direct_at(&self) -> Option<Instant> {
        let attachment = self.attachment.as_ref().filter(|it| it.terms.relayed && it.heard_at > it.direct_tried_at)?;
        Some(attachment.direct_tried_at + self.silence.min(DIRECT_TRY_INTERVAL_MAX))
    }

    fn dial_at(&self) -> Option<Instant> {
        if self.attachment.is_some() {
            return Some(self.redial_at()?.max(self.redial.next_at()?));
        }
        let wanted = !self.outbox.is_empty()
            || self.pinging
            || self.dials_wanted > 0
            || matches!(self.upkeep, Upkeep::KeepAlive(_));
        self.redial.next_at().filter(|_| wanted)
    }
}
