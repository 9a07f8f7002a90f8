//! `offshoot logs`: what the run's commands printed.

use super::service::{ServiceArgs, run_id};
use crate::error::{Error, Result};
use crate::state::StateArg;
use offshoot_engine::{LogEntry, LogReader};
use std::io::{self, BufWriter, Write};
use std::time::Duration;

/// How often a followed log is looked at.
const POLL: Duration = Duration::from_millis(50);

/// Show what the run's commands printed, by command and attempt
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  offshoot logs state\n  offshoot logs state 'tests[3]' --follow\n  offshoot logs 3f9c2a7be01d4c55"
)]
pub struct Args {
    /// The run's state folder, or its id at a service
    #[arg(value_name = "DIR|ID")]
    state: std::path::PathBuf,
    /// Only the commands within this subgraph, such as `movie` or `movie[3]/encode`
    name: Option<String>,
    /// Keep showing what is printed until the run ends
    #[arg(short, long)]
    follow: bool,
    #[command(flatten)]
    service: ServiceArgs,
}

pub fn run(args: Args) -> Result {
    let mut sections =
        Sections { out: BufWriter::new(offshoot_os::Patient(io::stdout().lock())), current: None, mid_line: false };
    match run_id(&args.state) {
        Some(id) => args.service.with_client(async |client| {
            let show = |entry: LogEntry<'_>| sections.show(entry).and_then(|()| sections.out.flush());
            Ok(client.logs(id, args.name.as_deref().unwrap_or_default(), args.follow, show).await?)
        }),
        None => read_state(&args, &mut sections),
    }?;
    if let (None, Some(name)) = (sections.current, args.name) {
        say!("no command within `{name}` has printed anything");
    }
    Ok(())
}

fn read_state(args: &Args, sections: &mut Sections<impl Write>) -> Result {
    let given = StateArg { state: args.state.clone() };
    let state = given.existing()?;
    let unreadable = Error::failed_to("read the run's log");
    let mut reader = LogReader::open(state, args.name.as_deref().unwrap_or_default()).map_err(&unreadable)?;
    loop {
        // Asked first, so that the last read sees everything.
        let more = args.follow && offshoot_engine::is_live(state).map_err(&unreadable)?;
        match reader.read_new(|entry| sections.show(entry)).and_then(|()| sections.out.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            other => other.map_err(&unreadable)?,
        }
        if !more {
            return Ok(());
        }
        std::thread::sleep(POLL);
    }
}

/// Puts a heading over each stretch of one attempt's output.
struct Sections<W> {
    out: W,
    current: Option<(String, u32)>,
    mid_line: bool,
}

impl<W: Write> Sections<W> {
    fn show(&mut self, LogEntry { name, attempt, text }: LogEntry<'_>) -> io::Result<()> {
        let Some(&last) = text.last() else { return Ok(()) };
        if !self.current.as_ref().is_some_and(|current| current.0 == name && current.1 == attempt) {
            let line_end = if self.mid_line { "\n" } else { "" };
            writeln!(self.out, "{line_end}==> {name}, attempt {attempt} <==")?;
            self.current = Some((name.into(), attempt));
        }
        self.mid_line = last != b'\n';
        self.out.write_all(text)
    }
}
