//! Shows a run while it goes: a live panel on a terminal, and a line now and then elsewhere.
//!
//! It looks at the run from outside, as `status` does. It pauses first and nobody waits for it, so a short run pays
//! nothing.

mod panel;
mod screen;
mod tally;

use offshoot_core::{EngineReport, Reply, Request};
use offshoot_engine::Root;
use panel::Panel;
use screen::Screen;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
pub use tally::Tally;

/// The pause before each look. Every engine has to answer, so each adds to it.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_PER_ENGINE: Duration = Duration::from_millis(5);
/// Plain lines come after the first of these, and then at doubling gaps up to the second.
const LINE_GAP_MIN: Duration = Duration::from_secs(10);
const LINE_GAP_MAX: Duration = Duration::from_secs(60);
/// A replica has thousands of roots, and each line is a write to the store. So these go on slowing down for longer, and
/// say nothing while nothing happens.
const CROWDED_SLOWDOWN_MAX: u32 = 10;

pub struct Progress {
    screen: Screen,
    began: Instant,
}

impl Progress {
    pub fn start(root: &Root, state: &Path, is_crowded: bool) -> Self {
        let (screen, began) = (Screen::new(), Instant::now());
        if screen.is_live() {
            root.store().set_stdio(Box::new(screen.stdin()), screen.stdout());
        }
        let tally = Tally::from_end_of(Root::events_path(state));
        let (panel, state) = (Panel::default(), state.into());
        let (next_line, told_bytes) = (LINE_GAP_MIN, None);
        let mut watcher =
            Watcher { is_crowded, screen: screen.clone(), began, state, tally, panel, next_line, told_bytes };
        root.repeat(PAUSE, move || watcher.look().ok().map(|()| watcher.pause()));
        Self { screen, began }
    }

    /// Standard error, for text that must stay above the panel.
    pub fn stderr(&self) -> Box<dyn Write + Send> {
        Box::new(self.screen.stderr())
    }

    /// A failure has its own last words.
    pub fn finish(self, succeeded: bool) {
        if self.screen.close() && succeeded {
            say!("succeeded in {}", panel::clock(self.began.elapsed()));
        }
    }
}

struct Watcher {
    screen: Screen,
    began: Instant,
    state: PathBuf,
    tally: Tally,
    is_crowded: bool,
    panel: Panel,
    next_line: Duration,
    /// How much of the events the last plain line covered.
    told_bytes: Option<u64>,
}

impl Watcher {
    fn pause(&self) -> Duration {
        let slowdown_max = if self.is_crowded { CROWDED_SLOWDOWN_MAX } else { 1 };
        let slowdown = (self.began.elapsed().as_secs() as u32 / 3).clamp(1, slowdown_max);
        (PAUSE + PAUSE_PER_ENGINE * self.panel.engine_count() as u32) * slowdown
    }

    fn look(&mut self) -> io::Result<()> {
        for news in self.tally.catch_up()? {
            self.screen.say(&news);
        }
        let (is_live, elapsed) = (self.screen.is_live(), self.began.elapsed());
        let is_still = self.is_crowded && self.told_bytes == Some(self.tally.bytes_read);
        let is_due = is_live || elapsed >= self.next_line && !is_still;
        let Some(engines) = is_due.then(|| self.engines()).flatten() else { return Ok(()) };
        self.panel.observe(self.began.elapsed(), engines, &self.tally);
        if is_live {
            self.screen.show(|rows_max| self.panel.rows(&self.tally, rows_max));
        } else {
            self.screen.say(&self.panel.line(&self.tally));
            let gap_max = if self.is_crowded { LINE_GAP_MAX * CROWDED_SLOWDOWN_MAX } else { LINE_GAP_MAX };
            (self.next_line, self.told_bytes) = (elapsed + elapsed.min(gap_max), Some(self.tally.bytes_read));
        }
        Ok(())
    }

    fn engines(&self) -> Option<Vec<EngineReport>> {
        match offshoot_engine::ask_root(&self.state, Request::Status) {
            Ok(Some(Reply::Status(engines))) => Some(engines),
            _ => None,
        }
    }
}
