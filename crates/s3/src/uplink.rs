//! How long a request's body may take to leave, after it has been handed over.
//!
//! It drains from buffers unseen, and a small one fits into them whole. But all share one link, whose pace the large ones show.

use offshoot_web::patience::LONG_SILENCE_MAX;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

const UNSEEN_BYTES_MAX: u64 = 4 << 20;
/// A body is taken to go at least this fast, unless one that is under way is seen not to.
const BYTES_A_SECOND_MIN: u64 = 256 << 10;
/// What is taken sooner than this may only have filled the buffers.
const FILLING_TIME: Duration = Duration::from_secs(1);

/// The paces of the bodies that are under way, in bytes a second.
#[derive(Default)]
pub struct Uplink(Mutex<Vec<Weak<Mutex<f64>>>>);

/// One try's body. It counts until it is dropped.
#[derive(Default)]
pub struct Outflow {
    began: Option<Instant>,
    late_bytes: usize,
    pace: Option<Arc<Mutex<f64>>>,
}

impl Uplink {
    pub fn note_taken(&self, body: &mut Outflow, bytes: usize, now: Instant) {
        let time = now - *body.began.get_or_insert(now);
        if time < FILLING_TIME {
            return;
        }
        body.late_bytes += bytes;
        let pace = body.pace.get_or_insert_with(|| {
            let (pace, mut all) = (Arc::new(Mutex::new(f64::INFINITY)), self.0.lock());
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(&pace));
            pace
        });
        *pace.lock() = body.late_bytes as f64 / time.as_secs_f64();
    }

    pub fn draining_time(&self, len: u64) -> Duration {
        let slowest = self.0.lock().iter().filter_map(Weak::upgrade).map(|it| *it.lock()).fold(f64::INFINITY, f64::min);
        let pace = slowest.clamp(1.0, BYTES_A_SECOND_MIN as f64) as u64;
        Duration::from_secs(len.min(UNSEEN_BYTES_MAX) / pace).min(LONG_SILENCE_MAX)
    }
}

#[test]
fn a_body_may_leave_as_slowly_as_any_other_that_is_under_way() {
    let (uplink, mut large, began) = (Uplink::default(), Outflow::default(), Instant::now());
    let seconds = || [0, 200_000, 8 << 20].map(|len| uplink.draining_time(len).as_secs());
    uplink.note_taken(&mut large, 400_000, began);
    assert_eq!(seconds(), [0, 0, 16]);
    uplink.note_taken(&mut large, 40_000, began + Duration::from_secs(4));
    assert_eq!(seconds(), [0, 20, 120]);
    drop(large);
    assert_eq!(seconds(), [0, 0, 16]);
}
