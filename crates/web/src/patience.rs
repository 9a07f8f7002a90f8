//! How long any server is waited for, and how often it is asked again: a store, a URL, Git, LFS or a registry.
//!
//! No request has a limit on its whole time, since its size and the link's speed vary. What is limited is silence.
//! A client only says what kind of [`Setback`] it has met.

use parking_lot::Mutex;
use reqwest::StatusCode;
use reqwest::header::RETRY_AFTER;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

/// A request that makes no progress for this long is sent again. Each further try waits twice as long, in case the
/// server is only slow.
pub const FIRST_SILENCE_MAX: Duration = Duration::from_secs(10);
/// So a server that never answers is given up after 150 s.
pub const SILENCES_MAX: u32 = 4;
/// For each try at a stream that can't cheaply be asked for again.
pub const LONG_SILENCE_MAX: Duration = Duration::from_secs(120);
/// Once the run has failed, so that a silent server can't hold its end up.
const FINAL_SILENCE_MAX: Duration = Duration::from_secs(3);
/// How soon a wait notices that the process is ending.
pub const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// It outlasts a server's restart or a `SlowDown`. Only pauses count, so a stalled machine uses none of it.
pub const OUTAGE_MAX: Duration = Duration::from_secs(30);
/// Of a broken answer. An outage gets at least as many, however long the pauses that its server asks for.
const RETRIES_MAX: u32 = 6;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// They add up to [`OUTAGE_MAX`]. They are few, since a server may ban whoever fails to log in five times.
const PAUSES_IN_DOUBT: [Duration; 3] = [Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(20)];

/// Why one try has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// The server is busy or out of reach. With the pause that it asks for.
    Outage(Option<Duration>),
    /// An outage or a refused login, which the client can't tell apart.
    Doubt,
    Silence,
    /// An answer was cut, or of no use. Another try may cost as much again.
    Broken,
    Lasting,
}

impl Setback {
    /// For an answer that isn't a success.
    pub fn of_answer(answer: &reqwest::Response) -> Self {
        Self::of_status(answer.status(), answer.headers().get(RETRY_AFTER).and_then(|text| text.to_str().ok()))
    }

    /// `retry_after` is a number of seconds or a date.
    pub fn of_status(status: StatusCode, retry_after: Option<&str>) -> Self {
        let until = |date| httpdate::parse_http_date(date).ok()?.duration_since(SystemTime::now()).ok();
        let asked = retry_after.and_then(|text| text.parse().ok().map(Duration::from_secs).or_else(|| until(text)));
        if is_passing(status) { Self::Outage(asked) } else { Self::Lasting }
    }

    pub fn of_error(error: &reqwest::Error) -> Self {
        match error {
            _ if error.is_redirect() || error.is_builder() || crate::is_closed_address(error) => Self::Lasting,
            _ if error.is_timeout() => Self::Silence,
            _ if error.is_request() && offshoot_trust::Untrusted::behind(error).is_none() => Self::Outage(None),
            _ => Self::Broken,
        }
    }
}

/// Whether the same request may get a better answer later.
pub fn is_passing(status: StatusCode) -> bool {
    let is_lasting = status == StatusCode::NOT_IMPLEMENTED;
    status.is_server_error() && !is_lasting
        || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
}

/// What one request has borne. One that gets further takes a new one.
#[derive(Default)]
pub struct Patience {
    outages: u32,
    paused_in_outages: Duration,
    doubts: usize,
    silences: u32,
    breaks: u32,
}

impl Patience {
    /// Gives false, at once, if there is to be no other try.
    pub async fn wait_out(&mut self, setback: Setback) -> bool {
        let Some(pause) = self.pause_after(setback) else { return false };
        for step in steps(pause) {
            tokio::time::sleep(step).await;
        }
        !is_ending()
    }

    pub fn wait_out_blocking(&mut self, setback: Setback) -> bool {
        self.pause_after(setback).map(|pause| steps(pause).for_each(std::thread::sleep)).is_some() && !is_ending()
    }

    fn pause_after(&mut self, setback: Setback) -> Option<Duration> {
        let growing = |tries: u32| (PAUSE_MIN * (1 << tries.min(16))).min(PAUSE_MAX).mul_f32(1.0 + fastrand::f32());
        match setback {
            Setback::Outage(asked) if self.outages < RETRIES_MAX || self.paused_in_outages < OUTAGE_MAX => {
                let pause = growing(self.outages).max(asked.unwrap_or_default().min(LONG_SILENCE_MAX));
                self.outages += 1;
                self.paused_in_outages += pause;
                Some(pause)
            }
            Setback::Doubt => PAUSES_IN_DOUBT.get(self.doubts).copied().inspect(|_| self.doubts += 1),
            Setback::Silence if self.silences + 1 < SILENCES_MAX => {
                self.silences += 1;
                Some(PAUSE_MIN)
            }
            Setback::Broken if self.breaks < RETRIES_MAX => {
                self.breaks += 1;
                Some(growing(self.breaks - 1))
            }
            _ => None,
        }
    }

    /// For the next try at a request that is cheap to repeat.
    pub fn silence_max(&self) -> Duration {
        FIRST_SILENCE_MAX * (1 << self.silences)
    }
}

/// Cuts a pause up, and drops the rest of it once the process is ending.
fn steps(mut left: Duration) -> impl Iterator<Item = Duration> {
    std::iter::from_fn(move || {
        let step = left.min(CHECK_PERIOD);
        left -= step;
        (!step.is_zero() && !is_ending()).then_some(step)
    })
}

/// `once` is given the silence that it is to bear.
pub async fn retry<T, E, F: Future<Output = Result<T, E>>>(
    mut once: impl FnMut(Duration) -> F,
    setback_of: impl Fn(&E) -> Setback,
) -> Result<T, E> {
    let mut patience = Patience::default();
    loop {
        let error = match once(patience.silence_max()).await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        if !patience.wait_out(setback_of(&error)).await {
            return Err(error);
        }
    }
}

static PATIENCE_ENDS_AT: Mutex<Option<Instant>> = Mutex::new(None);
static HAS_STOPPED_WAITING: AtomicBool = AtomicBool::new(false);

/// From now on this process tries nothing again, and bears only a short silence.
pub fn stop_waiting() {
    HAS_STOPPED_WAITING.store(true, Relaxed);
}

/// For a root that still has its `finally` to run.
pub fn wait_again() {
    HAS_STOPPED_WAITING.store(false, Relaxed);
}

/// As [`stop_waiting`], but only for as long as `work` goes on beyond `time`.
pub fn within<T>(time: Option<Duration>, work: impl FnOnce() -> T) -> T {
    *PATIENCE_ENDS_AT.lock() = time.and_then(|time| Instant::now().checked_add(time));
    let result = work();
    *PATIENCE_ENDS_AT.lock() = None;
    result
}

pub fn is_ending() -> bool {
    HAS_STOPPED_WAITING.load(Relaxed) || PATIENCE_ENDS_AT.lock().is_some_and(|end| Instant::now() >= end)
}

pub fn silence_max(wanted: Duration) -> Duration {
    if is_ending() { FINAL_SILENCE_MAX } else { wanted }
}

/// Gives `work` up after `time`, or sooner if the process is ending.
pub async fn briefly<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    let (mut work, began) = (std::pin::pin!(work), Instant::now());
    while began.elapsed() < silence_max(time) {
        if let Ok(done) = tokio::time::timeout(CHECK_PERIOD, &mut work).await {
            return Some(done);
        }
    }
    None
}

#[test]
fn each_kind_of_setback_is_borne_for_its_own_time() {
    let borne = |setback| {
        let mut patience = Patience::default();
        let pauses = Vec::from_iter(std::iter::from_fn(|| patience.pause_after(setback)));
        (pauses.len(), pauses.iter().sum::<Duration>().as_secs())
    };
    assert!(matches!(borne(Setback::Outage(None)), (11.., 30..=34)));
    assert_eq!(borne(Setback::of_status(StatusCode::TOO_MANY_REQUESTS, Some("20"))), (6, 120));
    assert_eq!(borne(Setback::Outage(Some(Duration::MAX))), (6, 720));
    assert_eq!(borne(Setback::Doubt), (3, OUTAGE_MAX.as_secs()));
    assert_eq!(borne(Setback::Silence), (3, 0));
    assert!(matches!(borne(Setback::Broken), (6, 3..=6)));
    assert_eq!(borne(Setback::of_status(StatusCode::FORBIDDEN, Some("1"))), (0, 0));
}
