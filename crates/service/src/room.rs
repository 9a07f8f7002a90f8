//! Whether a service's or host's disk can take a run. While it can't, runs wait instead of failing.

use crate::blocking;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// More than comes and goes by itself.
const GAIN_BYTES_MIN: u64 = 4 << 20;
/// Far more than a probe takes.
const PLENTY_BYTES: u64 = 64 << 20;
const PLENTY_INODES: u64 = 4096;
const PAUSE_MIN: Duration = Duration::from_secs(15);
const LOOK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Room {
    data: PathBuf,
    /// Held during the next.
    last_probe: Mutex<Option<Probe>>,
}

/// Only writing shows a quota. But that takes as long as several starts, so runs share a probe.
#[derive(Clone, Copy, Debug)]
struct Probe {
    began: Instant,
    is_full: bool,
}

impl Room {
    pub fn new(data: &Path) -> Self {
        Self { data: data.into(), last_probe: Mutex::default() }
    }

    /// It may miss a quota that was reached a moment ago.
    pub async fn is_full(&self) -> bool {
        let probe = *self.last_probe.lock().await;
        let had_room = probe.is_some_and(|probe| !probe.is_full && probe.began.elapsed() < LOOK_PERIOD);
        !(had_room && self.has_plenty().await) && self.is_full_now().await
    }

    pub async fn is_full_now(&self) -> bool {
        let (asked, mut last_probe) = (Instant::now(), self.last_probe.lock().await);
        if let Some(probe) = last_probe.filter(|probe| probe.began > asked) {
            return probe.is_full;
        }
        let (began, data) = (Instant::now(), self.data.clone());
        let is_full = blocking(move || Ok(offshoot_os::lacks_room(&data))).await.unwrap_or(false);
        let was_full = last_probe.replace(Probe { began, is_full }).is_some_and(|probe| probe.is_full);
        match (was_full, is_full) {
            (false, true) => log!("the data folder's disk is full, so runs wait until it has room"),
            (true, false) => log!("the data folder's disk has room again"),
            _ => {}
        }
        is_full
    }

    async fn has_plenty(&self) -> bool {
        let data = self.data.clone();
        let look = move || {
            Ok(offshoot_os::free_disk_bytes(&data).is_ok_and(|free| free >= PLENTY_BYTES)
                && offshoot_os::inodes(&data).is_none_or(|inodes| inodes.free >= PLENTY_INODES))
        };
        blocking(look).await.unwrap_or(false)
    }

    pub async fn wait(&self) {
        while self.is_full().await {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// For a run that the full disk has stopped. Its own end has freed what it needs again, so it waits until more is
    /// free. That may have happened already, so it waits no longer than `patience` on a disk that isn't full.
    pub async fn wait_for_more(&self, patience: Duration) {
        let (began, free_min) = (Instant::now(), self.free_bytes().await);
        while self.is_full().await
            || began.elapsed() < patience && self.free_bytes().await < free_min.saturating_add(GAIN_BYTES_MIN)
        {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// Whether most of the disk is free.
    pub async fn is_ample(&self) -> bool {
        let data = self.data.clone();
        let look = move || Ok((offshoot_os::disk_bytes(&data).ok(), offshoot_os::inodes(&data)));
        let (size, inodes) = blocking(look).await.unwrap_or_default();
        self.free_bytes().await > size.unwrap_or(u64::MAX) / 2 && inodes.is_none_or(|it| it.free > it.all / 2)
    }

    pub async fn free_bytes(&self) -> u64 {
        let data = self.data.clone();
        blocking(move || Ok(offshoot_os::free_disk_bytes(&data).ok())).await.ok().flatten().unwrap_or(0)
    }
}

/// The tries of one run that the disk keeps stopping.
#[derive(Default)]
pub struct RoomWait {
    /// Since it was last stopped with more room than ever before.
    waited: Duration,
    free_bytes_max: u64,
    pause: Duration,
}

impl RoomWait {
    /// The run has been stopped, which has left this much free. Gives how long it may yet wait, if at all.
    pub fn time_left(&mut self, free_bytes: u64, deadline: Duration) -> Option<Duration> {
        if free_bytes >= self.free_bytes_max.saturating_add(GAIN_BYTES_MIN) {
            *self = Self { free_bytes_max: free_bytes, ..Self::default() };
        }
        deadline.checked_sub(self.waited).filter(|left| !left.is_zero())
    }

    /// After this it is tried again, although the disk has gained no room.
    pub fn next_pause(&mut self) -> Duration {
        self.pause = (self.pause * 2).max(PAUSE_MIN);
        self.pause
    }

    pub fn note_waited(&mut self, time: Duration) {
        self.waited += time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_room_than_a_run_has_ever_had_renews_its_deadline() {
        let (mut wait, minute) = (RoomWait::default(), Duration::from_mins(1));
        let left = [100, 50, 100, 200].map(|mebibytes| {
            let left = wait.time_left(mebibytes << 20, 2 * minute);
            wait.note_waited(minute);
            left
        });
        assert_eq!(left, [Some(2 * minute), Some(minute), None, Some(2 * minute)]);
    }

    /// Whether a question makes a probe of its own. The disk has room.
    async fn probes_again(earlier: Probe, ask: impl AsyncFnOnce(&Room) -> bool) -> bool {
        let data = tempfile::tempdir().unwrap();
        let room = Room { data: data.path().into(), last_probe: Some(earlier).into() };
        let is_full = ask(&room).await;
        let last = room.last_probe.into_inner().unwrap();
        let is_new = last.began != earlier.began;
        assert_eq!([is_full, last.is_full], [earlier.is_full && !is_new; 2]);
        is_new
    }

    #[tokio::test]
    async fn a_probe_that_began_after_a_question_answers_it() {
        for is_full in [false, true] {
            let probe = Probe { began: Instant::now() + Duration::from_hours(1), is_full };
            assert!(!probes_again(probe, Room::is_full).await);
            assert!(!probes_again(probe, Room::is_full_now).await);
        }
    }

    #[tokio::test]
    async fn an_earlier_probe_does_not_stand_if_it_is_old_or_found_no_room_or_the_question_is_about_now() {
        let probe = |age, is_full| Probe { began: Instant::now() - age, is_full };
        let moment = Duration::from_millis(1);
        assert!(probes_again(probe(LOOK_PERIOD, false), Room::is_full).await);
        assert!(probes_again(probe(moment, true), Room::is_full).await);
        assert!(probes_again(probe(moment, false), Room::is_full_now).await);
    }
}
