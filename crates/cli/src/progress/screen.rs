//! Shares the terminal between the panel, the echoed logs and the program's own input and output.
//!
//! The cursor rests at the panel's first column and row, so erasing all below it removes the panel, whatever has
//! happened to the window meanwhile.

use offshoot_os::{Patient, Stderr};
use std::io::{self, IsTerminal, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use terminal_size::{Height, Width, terminal_size_of};

const ERASE_BELOW: &str = "\x1b[J";
/// A row of wide characters may be longer than its count says, and must not wrap.
const NO_WRAP: &str = "\x1b[?7l";
const WRAP: &str = "\x1b[?7h";
/// The panel takes at most half of the window, but this much where the window has room.
const ROWS_MIN: u16 = 8;

#[derive(Clone)]
pub struct Screen(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_live: bool,
    is_closed: bool,
    has_reported: bool,
    /// What draws the panel and returns the cursor.
    frame: String,
    is_drawn: bool,
    /// The last text didn't end its line, so the panel must wait.
    is_mid_line: bool,
}

impl Screen {
    pub fn new() -> Self {
        let is_live = io::stderr().is_terminal() && std::env::var_os("TERM").is_none_or(|name| name != "dumb");
        Self(Arc::new(Mutex::new(State { is_live, ..State::default() })))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_live(&self) -> bool {
        self.lock().is_live
    }

    /// Replaces the panel with `rows`, which is told how many may fit.
    pub fn show(&self, rows: impl FnOnce(usize) -> Vec<String>) {
        let (Width(width), Height(height)) = terminal_size_of(io::stderr()).unwrap_or((Width(80), Height(24)));
        let rows = rows((height / 2).max(ROWS_MIN).min(height.saturating_sub(1)).into());
        let text: String =
            rows.iter().map(|row| printable(row).take(width.into()).chain(['\n']).collect::<String>()).collect();
        let mut state = self.lock();
        state.frame = format!("{ERASE_BELOW}{NO_WRAP}{text}{WRAP}\x1b[{}A", rows.len());
        state.has_reported = true;
        state.draw();
    }

    /// Prints a line above the panel.
    pub fn say(&self, words: &str) {
        let mut state = self.lock();
        if !state.is_closed {
            let start = if state.is_mid_line { "\n" } else { "" };
            let line = format!("{start}offshoot: {}\n", String::from_iter(printable(words)));
            _ = state.write(&mut Stderr, line.as_bytes());
            state.has_reported = true;
            state.draw();
        }
    }

    /// Removes the panel for good, and says whether anything had been reported.
    pub fn close(&self) -> bool {
        let mut state = self.lock();
        state.give_way();
        state.is_closed = true;
        state.has_reported && !state.is_mid_line
    }

    pub fn stderr(&self) -> impl Write + Send + use<> {
        Shared { screen: self.clone(), out: Stderr }
    }

    pub fn stdout(&self) -> Box<dyn Write + Send> {
        if io::stdout().is_terminal() {
            return Box::new(Shared { screen: self.clone(), out: Patient(io::stdout()) });
        }
        // Whatever reads a pipe may print to this terminal too.
        let is_file = std::fs::metadata("/dev/stdout").is_ok_and(|target| target.is_file());
        Box::new(Rival { screen: (!is_file).then(|| self.clone()), stream: Patient(io::stdout()) })
    }

    pub fn stdin(&self) -> impl Read + Send + use<> {
        Rival { screen: io::stdin().is_terminal().then(|| self.clone()), stream: Patient(io::stdin()) }
    }
}

/// Names and paths come from programs, and must not steer the terminal.
fn printable(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(|letter| if letter.is_control() { '?' } else { letter })
}

impl State {
    fn draw(&mut self) {
        if self.is_live && !self.is_mid_line && !self.frame.is_empty() {
            self.is_drawn = Stderr.write_all(self.frame.as_bytes()).is_ok();
        }
    }

    fn erase(&mut self) {
        if std::mem::take(&mut self.is_drawn) {
            _ = Stderr.write_all(ERASE_BELOW.as_bytes());
        }
    }

    fn give_way(&mut self) {
        self.erase();
        self.is_live = false;
    }

    fn write(&mut self, out: &mut impl Write, text: &[u8]) -> io::Result<()> {
        self.erase();
        self.is_mid_line = text.last().map_or(self.is_mid_line, |&last| last != b'\n');
        out.write_all(text).and_then(|()| out.flush())
    }
}

/// Writes above the panel.
struct Shared<W> {
    screen: Screen,
    out: W,
}

impl<W: Write> Write for Shared<W> {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.screen.lock().write(&mut self.out, text).map(|()| text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut state = self.screen.lock();
        if !state.is_drawn {
            state.draw();
        }
        Ok(())
    }
}

/// A stream whose use puts text on the terminal behind the panel's back, so its first use ends the panel.
struct Rival<S> {
    screen: Option<Screen>,
    stream: S,
}

impl<S> Rival<S> {
    fn stream(&mut self) -> &mut S {
        if let Some(screen) = self.screen.take() {
            screen.lock().give_way();
        }
        &mut self.stream
    }
}

impl<S: Read> Read for Rival<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream().read(buffer)
    }
}

impl<S: Write> Write for Rival<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
