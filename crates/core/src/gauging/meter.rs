//! An engine's side: times the stream data that it sends to other hosts, and sends probes.

use super::{PROBE_PATIENCE, PROBE_TIME, REPORT_INTERVAL, host_of};
use crate::outbox::Outbox;
use crate::wire::{Body, Downstream, Flow, Gauge};
use crate::{Action, EngineId, Peer, Settings, Time};
use bytes::Bytes;
use offshoot_graph::Piece;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// A message with less than this share of a chunk says nothing of a link. Padding goes in pieces of that size.
const PIECES_A_CHUNK: u64 = 32;

/// Bytes on their way somewhere.
#[derive(Debug, Default)]
struct Transit {
    unconfirmed: u64,
    counted_to: Time,
    /// Since the last report.
    flow: Flow,
}

impl Transit {
    fn advance(&mut self, now: Time) -> &mut Self {
        let passed = now - std::mem::replace(&mut self.counted_to, now);
        self.flow.busy += if self.unconfirmed > 0 { passed } else { Time::ZERO };
        self
    }

    fn confirm(&mut self, now: Time, bytes: u64) {
        self.advance(now).unconfirmed -= bytes;
        self.flow.bytes += bytes;
    }
}

#[derive(Debug)]
struct Probe {
    id: u64,
    to: Peer,
    padding: Bytes,
    bytes: u64,
    window: u64,
    arrived: u64,
    began: Time,
    first_arrival: Option<Time>,
}

impl Probe {
    fn ends_at(&self) -> Time {
        self.first_arrival.map_or(self.began + PROBE_PATIENCE, |first| first + PROBE_TIME)
    }
}

#[derive(Debug)]
pub(crate) struct Meter {
    outbox: Outbox,
    /// None if it measures nothing.
    host: Option<IpAddr>,
    chunk_bytes: u64,
    all: Transit,
    transits: BTreeMap<EngineId, (IpAddr, Transit)>,
    lent: u64,
    report_at: Option<Time>,
    /// What has come from each engine in this turn.
    arrivals: BTreeMap<Peer, u64>,
    probe: Option<Probe>,
    /// Where the last probe went, and how much of it is on its way. That counts for the next one there.
    padded: (EngineId, u64),
}

/// No link can compress it.
fn padding(length: u64) -> Bytes {
    let words = (0..length.div_ceil(8)).map(|n| (n + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    words.flat_map(|word| (word ^ word >> 29).wrapping_mul(word | 1).to_le_bytes()).collect()
}

impl Meter {
    pub fn new(outbox: Outbox, settings: &Settings) -> Self {
        let (all, transits, lent, report_at, arrivals, probe, padded) = Default::default();
        let (host, chunk_bytes) = (host_of(outbox.me).filter(|_| settings.direct), settings.limits.chunk_bytes_max);
        Self { outbox, host, chunk_bytes, all, transits, lent, report_at, arrivals, probe, padded }
    }

    fn piece_bytes(&self) -> u64 {
        self.chunk_bytes.div_ceil(PIECES_A_CHUNK)
    }

    /// The other host, and the size of a message that both ends count.
    fn measure(&self, other: Peer, body: &Body) -> Option<(IpAddr, u64)> {
        let host = self.host.and_then(|own| host_of(other).filter(|&it| it != own))?;
        let pieces = match body {
            Body::Downstream { news: Downstream::Batch(batch), .. } => &batch.pieces,
            Body::Chunks { pieces, .. } => pieces,
            _ => return None,
        };
        Some((host, pieces.iter().map(|it| it.size() as u64).sum())).filter(|&(_, size)| size >= self.piece_bytes())
    }

    pub fn note_sent(&mut self, now: Time, to: Peer, body: &Body) {
        if let (Some(_), Body::Downstream { news: Downstream::Batch(batch), .. }) = (self.host, body) {
            let own = batch.loans.iter().filter(|(_, loan)| loan.holder.id == self.outbox.me.id && !loan.shared);
            self.lent += own.map(|(_, loan)| loan.span.length).sum::<u64>();
        }
        if let Some((host, bytes)) = self.measure(to, body) {
            self.all.advance(now).unconfirmed += bytes;
            self.transits.entry(to.id).or_insert((host, Transit::default())).1.advance(now).unconfirmed += bytes;
        }
        if self.lent >= self.chunk_bytes || self.all.unconfirmed > 0 {
            self.report_at.get_or_insert(now + REPORT_INTERVAL);
        }
    }

    pub fn note_received(&mut self, from: Peer, body: &Body) {
        if let Some((_, bytes)) = self.measure(from, body) {
            *self.arrivals.entry(from).or_default() += bytes;
        }
    }

    /// Call it at the end of each turn.
    pub fn confirm_arrivals(&mut self) {
        while let Some((to, bytes)) = self.arrivals.pop_first() {
            self.outbox.send(to, Body::Gauge(Gauge::Arrived(bytes)));
        }
    }

    pub fn on_arrived(&mut self, now: Time, from: EngineId, bytes: u64) {
        if let Some((_, transit)) = self.transits.get_mut(&from) {
            let bytes = bytes.min(transit.unconfirmed);
            transit.confirm(now, bytes);
            self.all.confirm(now, bytes);
        }
    }

    pub fn forget(&mut self, now: Time, engine: EngineId) {
        self.arrivals.retain(|peer, _| peer.id != engine);
        self.all.advance(now).unconfirmed -= self.transits.remove(&engine).map_or(0, |(_, it)| it.unconfirmed);
    }

    pub fn start_probe(&mut self, now: Time, id: u64, to: Peer, bytes: u64, window: u64) {
        let (padding, bytes) = (padding(self.piece_bytes()), bytes.min(super::survey::PROBE_CHUNKS * self.chunk_bytes));
        self.probe = Some(Probe { id, to, padding, bytes, window, arrived: 0, began: now, first_arrival: None });
        if self.padded.0 != to.id {
            self.padded = (to.id, 0);
        }
        self.send_padding();
    }

    /// The window grows as they arrive, so little is left on a slow link when the time is up.
    fn send_padding(&mut self) {
        let Some(probe) = &mut self.probe else { return };
        while self.padded.1 < (probe.bytes - probe.arrived).min(probe.window.max(probe.arrived)) {
            self.padded.1 += probe.padding.len() as u64;
            let pieces = vec![Piece::Data(probe.padding.clone())];
            self.outbox.send(probe.to, Body::Padding { pieces });
        }
    }

    pub fn on_padding(&mut self, from: Peer, pieces: &[Piece]) {
        let bytes = pieces.iter().map(|it| it.size() as u64).sum();
        self.outbox.send(from, Body::Gauge(Gauge::Padded(bytes)));
    }

    pub fn on_padded(&mut self, now: Time, from: EngineId, bytes: u64) {
        let bytes = if from == self.padded.0 { bytes.min(self.padded.1) } else { 0 };
        self.padded.1 -= bytes;
        let Some(probe) = self.probe.as_mut().filter(|_| bytes > 0) else { return };
        probe.arrived += bytes;
        probe.first_arrival.get_or_insert(now);
        if probe.arrived >= probe.bytes { self.end_probe(now) } else { self.send_padding() }
    }

    fn end_probe(&mut self, now: Time) {
        let Some(Probe { id, padding, arrived, began, first_arrival, .. }) = self.probe.take() else { return };
        let whole = Flow { bytes: arrived, busy: now - began };
        let rest =
            Flow { bytes: arrived.saturating_sub(padding.len() as u64), busy: now - first_arrival.unwrap_or(began) };
        self.outbox.send(self.outbox.root, Body::Gauge(Gauge::Probed { id, whole, rest }));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.report_at.into_iter().chain(self.probe.as_ref().map(Probe::ends_at)).min()
    }

    pub fn tick(&mut self, now: Time) {
        if self.probe.as_ref().is_some_and(|it| it.ends_at() <= now) {
            self.end_probe(now);
        }
        if self.report_at.take_if(|due| *due <= now).is_none() {
            return;
        }
        let flows = self.transits.values_mut().map(|(host, it)| (*host, std::mem::take(&mut it.advance(now).flow)));
        let (to, sent) = (flows.collect(), std::mem::take(&mut self.all.advance(now).flow));
        self.transits.retain(|_, (_, it)| it.unconfirmed > 0);
        self.report_at = (self.all.unconfirmed > 0).then_some(now + REPORT_INTERVAL);
        let (lent, unconfirmed) = (std::mem::take(&mut self.lent), self.all.unconfirmed);
        self.outbox.send(self.outbox.root, Body::Gauge(Gauge::Traffic { lent, sent, to, unconfirmed }));
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll()
    }
}
