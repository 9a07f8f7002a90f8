//! Shares a relay's descriptors out among tunnels. Each takes two, and they may have half of all.
//!
//! Tunnels for leases never wait or make way. The others take turns by pairs of engines, since bulk data moves only while
//! the control pipe beside it answers.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

/// A time slice lasts a silence timeout. It ends early once nothing has been carried for one of these parts of that.
const PARTS_A_TIME_SLICE: u32 = 4;
/// One of these parts of the room for data is left to pairs that have a time slice, for their further pipes.
const ROOM_PARTS: usize = 4;

/// The lower id first.
type Pair = [u64; 2];

pub struct Places {
    tunnels_max: usize,
    load: Mutex<Load>,
    /// Held by the caller that is next. The others wait for it in order.
    front: tokio::sync::Mutex<()>,
    /// A caller that waits takes a descriptor too.
    waiting: Semaphore,
    /// Has the oldest pair make way, once it has had its time slice. Its ends call again if they have more to say.
    wanted: Notify,
    freed: Notify,
}

#[derive(Default)]
struct Load {
    urgent: usize,
    data: usize,
    time_slices: HashMap<Pair, Weak<TimeSlice>>,
}

struct TimeSlice {
    carried_at: Mutex<Instant>,
    is_over: watch::Sender<bool>,
}

pub struct Place<'a> {
    places: &'a Places,
    /// `None` if a lease depends on it.
    time_slice: Option<(Pair, Arc<TimeSlice>)>,
}

impl Places {
    pub fn new(tunnels_max: usize) -> Places {
        let (load, front, wanted, freed) = Default::default();
        Places { tunnels_max, load, front, waiting: Semaphore::new(tunnels_max.div_ceil(2)), wanted, freed }
    }

    /// However many tunnels leases take, data keeps an eighth.
    fn room_for_data(&self, load: &Load) -> usize {
        self.tunnels_max - load.urgent.min(self.tunnels_max / 8 * 7)
    }

    pub fn take_urgent(&self) -> Place<'_> {
        let mut load = self.load.lock().unwrap();
        load.urgent += 1;
        if load.data > self.room_for_data(&load) {
            self.wanted.notify_one();
        }
        Place { places: self, time_slice: None }
    }

    pub fn try_take(&self, ends: [u64; 2]) -> Option<Place<'_>> {
        self.take(ends, self.front.try_lock().is_ok())
    }

    /// Gives nothing if too many are waiting.
    pub async fn wait_for(&self, ends: [u64; 2]) -> Option<Place<'_>> {
        let _waiting = self.waiting.try_acquire().ok()?;
        let _front = self.front.lock().await;
        loop {
            let freed = self.freed.notified();
            if let Some(place) = self.take(ends, true) {
                return Some(place);
            }
            self.wanted.notify_one();
            freed.await;
        }
    }

    fn take(&self, [one, other]: [u64; 2], is_next: bool) -> Option<Place<'_>> {
        let (mut load, pair) = (self.load.lock().unwrap(), [one.min(other), one.max(other)]);
        let room = self.room_for_data(&load);
        let time_slice = match load
            .time_slices
            .get(&pair)
            .and_then(Weak::upgrade)
            .filter(|time_slice| !*time_slice.is_over.borrow())
        {
            Some(time_slice) if load.data < room => time_slice,
            None if is_next && load.data < room - room / ROOM_PARTS => {
                Arc::new(TimeSlice { carried_at: Mutex::new(Instant::now()), is_over: watch::Sender::new(false) })
            }
            _ => return None,
        };
        load.data += 1;
        load.time_slices.insert(pair, Arc::downgrade(&time_slice));
        Some(Place { places: self, time_slice: Some((pair, time_slice)) })
    }
}

impl Place<'_> {
    pub fn note_carried(&self) {
        self.time_slice.iter().for_each(|(_, time_slice)| *time_slice.carried_at.lock().unwrap() = Instant::now());
    }

    /// Returns when the tunnel must make way.
    pub async fn displaced(&self, length: Duration) {
        let Some((_, time_slice)) = &self.time_slice else { return std::future::pending().await };
        self.note_carried();
        let (latest, mut is_over) = (Instant::now() + length, time_slice.is_over.subscribe());
        let ends_at = || latest.min(*time_slice.carried_at.lock().unwrap() + length / PARTS_A_TIME_SLICE);
        let is_wanted = async {
            while Instant::now() < ends_at() {
                tokio::time::sleep_until(ends_at()).await;
            }
            self.places.wanted.notified().await;
        };
        tokio::select! {
            () = is_wanted => time_slice.is_over.send_modify(|is_over| *is_over = true),
            _ = is_over.wait_for(|is_over| *is_over) => {}
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut load = self.places.load.lock().unwrap();
        match self.time_slice.take() {
            None => load.urgent -= 1,
            Some((pair, time_slice)) => {
                drop(time_slice);
                load.data -= 1;
                if load.time_slices.get(&pair).is_some_and(|time_slice| time_slice.strong_count() == 0) {
                    load.time_slices.remove(&pair);
                }
            }
        }
        self.places.freed.notify_waiters();
    }
}
