//! Shows a run while it goes: a live panel on a terminal, and a line now and then elsewhere.
//!
//! One thread looks at the run from outside, as `status` does. It sleeps first and nobody waits for it, so a short run
//! pays for nothing but its start.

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
/// A replica has thousands of roots, and each line is a write to the store. So these go on slowing down for longer.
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
        let slowdown_max = if is_crowded { CROWDED_SLOWDOWN_MAX } else { 1 };
        let watcher = Watcher { slowdown_max, screen: screen.clone(), began, state: state.into(), tally };
        // The run is no worse without it.
        _ = std::thread::Builder::new().name("progress".into()).spawn(|| watcher.run());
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
    slowdown_max: u32,
}

impl Watcher {
    fn run(mut self) -> io::Result<()> {
        let (mut panel, mut pause, mut next_line) = (Panel::default(), PAUSE, LINE_GAP_MIN);
        loop {
            std::thread::sleep(pause * (self.began.elapsed().as_secs() as u32 / 3).clamp(1, self.slowdown_max));
            for news in self.tally.catch_up()? {
                self.screen.say(&news);
            }
            let (is_live, elapsed) = (self.screen.is_live(), self.began.elapsed());
            let Some(engines) = (is_live || elapsed >= next_line).then(|| self.engines()).flatten() else { continue };
            panel.observe(self.began.elapsed(), engines, &self.tally);
            pause = PAUSE + PAUSE_PER_ENGINE * panel.engine_count() as u32;
            if is_live {
                self.screen.show(|rows_max| panel.rows(&self.tally, rows_max));
            } else {
                self.screen.say(&panel.line(&self.tally));
                next_line = elapsed + elapsed.min(LINE_GAP_MAX * self.slowdown_max);
            }
        }
    }

    fn engines(&self) -> Option<Vec<EngineReport>> {
        match offshoot_engine::ask_root(&self.state, Request::Status) {
            Ok(Some(Reply::Status(engines))) => Some(engines),
            _ => None,
        }
    }
}
