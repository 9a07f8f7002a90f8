//! What a simulated command computes. The world runs it a piece at a time, and the oracle all at once.

use crate::dice::{DIGEST_START, digest};
use crate::oracle::Ending;
use bytes::Bytes;
use offshoot_graph::file::digested_part;
use offshoot_graph::{CommandSpec, FileHeader, Piece};

/// The most that an unrepeatable command prints after its input has ended.
pub const TAIL_BYTES_MAX: u64 = 12;

/// A command prints a prelude, then its inputs, changed, and then a tail. It is all said in its `argv`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Script {
    /// Differs for every instance in a run, and is the same for every attempt.
    pub name: String,
    pub prelude: u64,
    /// It exits after reading this much.
    pub head: Option<u64>,
    /// Where its attempts start to differ, if they do. Their tails then differ too, in content and length.
    pub differs_from: Option<u64>,
    /// Whether it prints no tail, so that only their content tells its attempts apart.
    pub same_length: bool,
    /// How many attempts exit with a status that isn't accepted.
    pub failures: u64,
    pub unchecked: bool,
    pub once: bool,
    /// It exits no sooner than this after its start.
    pub works_ms: u64,
    /// Its first attempt works this much longer.
    pub straggles_ms: u64,
    /// Whether it says `duplicate: true`.
    pub duplicate: bool,
    /// It is killed, sooner or later, on an engine that has asked for less.
    pub memory: u64,
    /// An output that must be there when it starts.
    pub needs: Option<String>,
    /// An output that is made from all of its `stdout`. Once that is acknowledged, it must never start again.
    pub saved_at: Option<String>,
    /// A command whose effects on the world outside it looks at. It must start after the attempt at that which counts.
    pub follows: Option<String>,
}

impl Script {
    /// As a list in a program.
    pub fn argv(&self) -> String {
        let settings = [
            ("prelude", Some(self.prelude)),
            ("head", self.head),
            ("differs_from", self.differs_from),
            ("same_length", self.same_length.then_some(1)),
            ("failures", Some(self.failures).filter(|failures| *failures > 0 && !self.unchecked)),
            ("unchecked", self.unchecked.then_some(1)),
            ("once", self.once.then_some(1)),
            ("works_ms", Some(self.works_ms).filter(|time| *time > 0)),
            ("straggles_ms", Some(self.straggles_ms).filter(|time| *time > 0)),
            ("duplicate", self.duplicate.then_some(1)),
            ("memory", Some(self.memory).filter(|bytes| *bytes > 0)),
        ];
        let paths =
            [("needs", self.needs.clone()), ("saved_at", self.saved_at.clone()), ("follows", self.follows.clone())];
        let settings = settings.into_iter().map(|(key, value)| (key, value.map(|it| it.to_string()))).chain(paths);
        let settings = settings.filter_map(|(key, value)| Some(format!(", \"{key}={}\"", value?)));
        format!("[\"{}\"{}]", self.name, settings.collect::<String>())
    }

    pub fn parse(argv: &[Bytes]) -> Self {
        let words: Vec<_> = argv.iter().map(|word| String::from_utf8_lossy(word)).collect();
        let text = |key: &str| words[1..].iter().find_map(|word| word.strip_prefix(key)?.strip_prefix('='));
        let get = |key: &str| text(key)?.parse().ok();
        Self {
            name: words[0].to_string(),
            prelude: get("prelude").unwrap_or(0),
            head: get("head"),
            differs_from: get("differs_from"),
            same_length: get("same_length").is_some(),
            failures: get("failures").unwrap_or(0),
            unchecked: get("unchecked").is_some(),
            once: get("once").is_some(),
            works_ms: get("works_ms").unwrap_or(0),
            straggles_ms: get("straggles_ms").unwrap_or(0),
            duplicate: get("duplicate").is_some(),
            memory: get("memory").unwrap_or(0),
            needs: text("needs").map(Into::into),
            saved_at: text("saved_at").map(Into::into),
            follows: text("follows").map(Into::into),
        }
    }
}

/// The order in which a command reads its inputs, each to its end: `shared`, `files`, `stdin`, and the pipes backwards.
pub fn reading_order(spec: &CommandSpec) -> Vec<usize> {
    let first_pipe = usize::from(spec.stdin) + usize::from(spec.files);
    let shared = first_pipe + spec.pipes.len();
    spec.shared.then_some(shared).into_iter().chain((0..first_pipe).rev()).chain((first_pipe..shared).rev()).collect()
}

/// One attempt's computation.
#[derive(Debug)]
pub struct Process {
    pub script: Script,
    pub nonce: u64,
    /// For a `live` command: how much of `stdout` was saved of each earlier attempt.
    cut_offs: Vec<u64>,
    /// Everything that it has printed so far.
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
    input_bytes: u64,
    pub input_digest: u64,
}

impl Process {
    pub fn start(script: Script, nonce: u64) -> Self {
        Self::start_after(script, nonce, &[])
    }

    /// Its output begins with what was saved of the earlier attempts.
    pub fn start_after(script: Script, nonce: u64, attempts: &[Ending]) -> Self {
        let saved = |ending: &Ending| if let Ending::CutOff { saved } = ending { Some(*saved) } else { None };
        let cut_offs = attempts.iter().map_while(saved).collect();
        let (prelude, first) = (script.prelude, digest(DIGEST_START, script.name.as_bytes()) % 251);
        let mut process = Self {
            script,
            nonce,
            cut_offs,
            stdout: Vec::new(),
            stderr: Vec::new(),
            input_bytes: 0,
            input_digest: DIGEST_START,
        };
        (first..first + prelude).for_each(|n| process.print(if n % 13 == 0 { b'\n' } else { b'a' + (n % 23) as u8 }));
        process
    }

    /// What it has written to one of its `output_pipes`: the same as to `stdout` and `stderr`, by turns.
    pub fn piped(&self, pipe: usize) -> &[u8] {
        [&self.stdout, &self.stderr][pipe % 2]
    }

    pub fn wants_input(&self) -> bool {
        self.script.head.is_none_or(|head| self.input_bytes < head)
    }

    pub fn read(&mut self, piece: &Piece) {
        let data: &[u8] = match piece {
            Piece::Data(data) => data,
            // Its notes may differ between attempts.
            Piece::FileStart(header) => digested_part(header),
            Piece::FileEnd => return,
        };
        let wanted = self.script.head.map_or(u64::MAX, |head| head - self.input_bytes);
        let data = &data[..wanted.min(data.len() as u64) as usize];
        self.input_bytes += data.len() as u64;
        self.input_digest = digest(self.input_digest, data);
        data.iter().for_each(|byte| self.print(if *byte == b'\n' { b'\n' } else { byte.wrapping_add(1) }));
    }

    fn noise(&self, place: u64) -> u64 {
        let nonce = self.cut_offs.iter().position(|&saved| place < saved).map_or(self.nonce, |at| at as u64 + 1);
        digest(digest(DIGEST_START, &place.to_le_bytes()), &nonce.to_le_bytes()) >> 24
    }

    fn print(&mut self, byte: u8) {
        let place = self.stdout.len() as u64;
        let differs = self.script.differs_from.is_some_and(|from| place >= from) && byte != b'\n';
        let byte = if differs { byte ^ (self.noise(place) % 8) as u8 } else { byte };
        self.stdout.push(byte);
        if place.is_multiple_of(2) {
            self.stderr.push(byte);
        }
    }

    /// Prints the tail, and gives the files that it leaves and its status.
    pub fn exit(&mut self) -> (Vec<Piece>, i64) {
        if self.script.differs_from.is_some() && !self.script.same_length {
            let length = self.noise(u64::MAX) % (TAIL_BYTES_MAX + 1);
            (0..length).for_each(|place| self.print(b'A' + (self.noise(place) % 26) as u8));
        }
        let summary = digest(DIGEST_START, &self.stdout) >> 24;
        let mut files = Vec::new();
        for (index, body) in self.stderr.chunks(self.stderr.len() / 2 + 1).enumerate() {
            let header = FileHeader::plain(format!("kept{index}")).to_piece();
            files.extend([header, Piece::Data(Bytes::copy_from_slice(body)), Piece::FileEnd]);
        }
        if summary.is_multiple_of(3) {
            files.extend([FileHeader::plain("kept_empty").to_piece(), Piece::FileEnd]);
        }
        (files, if self.script.unchecked { (summary % 5) as i64 } else { 0 })
    }
}
