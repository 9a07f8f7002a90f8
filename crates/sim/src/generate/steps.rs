//! Steps made of one or two built-ins.

use super::scope::{Kind, Scope};
use super::{Feature, Generator};

const DEPTH_MAX: u32 = 3;
/// The size given to blocks: a digest in hex, and a newline.
pub const BLOCK_BYTES: u64 = 65;

type Step = fn(&mut Generator, &mut Scope);

impl Generator {
    pub(super) fn step(&mut self, scope: &mut Scope) {
        let io = scope.depth == 0 || self.has(Feature::InnerIo);
        let nest = scope.depth < DEPTH_MAX;
        let settles = self.has(Feature::Settling) && !self.real_commands && !scope.is_search;
        let steps: [(bool, usize, Step); 32] = [
            (true, 3, Self::xor),
            (true, 2, Self::records),
            (true, 1, Self::source),
            (io && scope.allows_sinks(), 2, Self::sink),
            (settles && io && scope.allows_sinks(), 4, Self::use_result),
            (settles && self.has(Feature::Commands), 3, Self::long_work),
            (self.has(Feature::Joins), 3, Self::concat),
            (self.has(Feature::Joins), 1, Self::zip),
            (self.has(Feature::Stops), 2, Self::stop),
            (self.has(Feature::Races) && !scope.is_search, 2, Self::overrun),
            (nest && self.has(Feature::Races), 2, Self::search),
            (self.has(Feature::Blocks), 3, Self::block),
            (self.has(Feature::Gzip), 1, Self::gzip),
            (self.has(Feature::Files), 1, |this, scope| this.make(scope, Kind::Files)),
            (self.has(Feature::Commands), 6, Self::command),
            (nest && self.has(Feature::Calls), 3, Self::call),
            (nest && self.has(Feature::Recursion), 1, Self::recursion),
            (nest && self.has(Feature::If), 2, Self::branch),
            (nest && self.has(Feature::Each), 4, Self::each),
            (nest && self.has(Feature::Try), 3, Self::attempt),
            (self.has(Feature::Try) && self.has(Feature::Commands), 2, Self::salvage),
            (self.has(Feature::Try), 2, Self::rejection),
            (io && scope.allows_sinks() && self.has(Feature::Try) && !self.has(Feature::KeepGoing), 1, Self::refusal),
            (self.has(Feature::Hoarding), 4, Self::gather),
            (self.has(Feature::Hoarding) && self.has(Feature::Files), 4, Self::rearrange),
            (nest && self.has(Feature::Hoarding), 2, Self::tree),
            (nest && self.has(Feature::Hoarding), 2, Self::lookup),
            (self.has(Feature::Sharing) && scope.pool.is_none(), if scope.depth == 0 { 30 } else { 3 }, Self::pool),
            (nest && scope.pool.is_some(), 3, Self::sharing_each),
            (nest && scope.pool.is_some(), 2, Self::sharing_recursion),
            (nest && self.has(Feature::Linking), if scope.depth == 0 { 12 } else { 3 }, Self::linked_each),
            (scope.copies == 1 && self.has(Feature::Duplicates) && !self.real_commands, 5, Self::stragglers),
        ];
        let allowed = steps.into_iter().filter(|(allowed, ..)| *allowed);
        let weighted: Vec<Step> = allowed.flat_map(|(_, weight, step)| std::iter::repeat_n(step, weight)).collect();
        self.dice.pick(&weighted).expect("some steps are always allowed")(self, scope);
    }

    /// Binds a new connection of this kind.
    pub(super) fn make(&mut self, scope: &mut Scope, kind: Kind) {
        if kind == Kind::Bytes {
            return self.source(scope);
        }
        if kind == Kind::Ints && self.dice.percent(50) {
            let count = self.dice.range(0..=(self.input_bytes_max / 9).clamp(3, 999));
            return self.bind_placed(scope, kind, count * 4, &format!("range({count})"));
        }
        let (data, pieces) = (self.read(scope, Kind::Bytes), self.dice.range(1..=4));
        let (call, size) = match kind {
            Kind::Bytes | Kind::Lines => ("lines()".into(), data.size + 1),
            Kind::Ints => ("lines() | map(x => len(x) % 1000)".into(), data.size / 4 + 4),
            Kind::Files if self.dice.percent(25) => ("file(\"whole\")".into(), data.size),
            Kind::Files => (format!("chunks({})", self.chunk_bytes(data.size, pieces)), data.size),
            Kind::Int => ("count()".into(), BLOCK_BYTES),
            Kind::Text => (self.dice.one_of(["sha256()", "blake3()"]).into(), BLOCK_BYTES),
        };
        self.bind_placed(scope, kind, size, &format!("{} | {call}", data.name));
    }

    /// Sizes are only estimates, so the floor is what keeps a stream from being cut into thousands of items.
    pub(super) fn chunk_bytes(&self, size: u64, pieces: u64) -> u64 {
        (size / pieces).max(self.input_bytes_max / 16) + 1
    }

    /// An `Int` below `limit`, which sometimes has to wait for a block.
    pub(super) fn int(&mut self, scope: &mut Scope, limit: u64) -> String {
        if self.sometimes(Feature::Blocks, 30) {
            format!("{} % {limit}", self.read(scope, Kind::Int).name)
        } else {
            self.dice.range(0..=limit - 1).to_string()
        }
    }

    pub(super) fn source(&mut self, scope: &mut Scope) {
        if (scope.depth == 0 || self.has(Feature::InnerIo)) && self.dice.percent(75) {
            let (name, size) = self.input();
            self.bind_placed(scope, Kind::Bytes, size, &format!("read(\"{{dir}}/{name}\")"));
        } else {
            let (size, seed) = (self.dice.range(0..=self.input_bytes_max), self.dice.range(0..=99));
            self.bind_placed(scope, Kind::Bytes, size, &format!("random_bytes({size}, seed: {seed})"));
        }
    }

    pub(super) fn sink_call(&mut self, scope: &Scope) -> String {
        let sink = if self.sometimes(Feature::Append, 40) { "append" } else { "write" };
        let path = format!("\"{}{}\"", scope.at, self.name("s"));
        let segments = format!("chunks({})", self.chunk_bytes(self.input_bytes_max, 4));
        match sink {
            _ if !self.has(Feature::Rolling) || self.real_commands => format!("{sink}({path})"),
            "append" => format!("{segments} | map(f => f.path) | publish({path})"),
            _ => format!(
                "{segments} | playlist(\"list\", 2, w => join(w.paths, \",\")) | write_files({path}, retain: 3)"
            ),
        }
    }

    fn sink(&mut self, scope: &mut Scope) {
        let data = self.read(scope, Kind::Bytes);
        let mut sink = self.sink_call(scope);
        if self.sometimes(Feature::Races, 40) {
            let awaited = self.read(scope, Kind::Int).name;
            sink.insert_str(sink.len() - 1, &format!(", after: [{}]", self.gate(&awaited)));
        }
        let call = format!("{} | {sink}{}", data.name, self.place(scope));
        if self.sometimes(Feature::Blocks, 40) {
            self.bind(scope, Kind::Int, BLOCK_BYTES, &call);
        } else {
            self.write_let(scope, &call);
        }
    }

    fn xor(&mut self, scope: &mut Scope) {
        let (data, mask) = (self.read(scope, Kind::Bytes), self.int(scope, 32));
        self.bind_placed(scope, Kind::Bytes, data.size, &format!("{} | xor({mask})", data.name));
    }

    fn gzip(&mut self, scope: &mut Scope) {
        let (data, place) = (self.read(scope, Kind::Bytes), self.place(scope));
        self.bind_placed(scope, Kind::Bytes, data.size, &format!("{} | gzip(1){place} | gunzip()", data.name));
    }

    fn records(&mut self, scope: &mut Scope) {
        let kind = self.dice.one_of([Kind::Lines, Kind::Lines, Kind::Ints]);
        let (items, number) = (self.read(scope, kind), self.int(scope, 3));
        let call = match (kind, self.dice.range(0..=2)) {
            (_, 0) => return self.bind_placed(scope, Kind::Bytes, items.size, &items.as_bytes()),
            (Kind::Lines, 1) => format!("filter(x => len(x) % 3 != {number})"),
            (Kind::Lines, _) => format!("map(x => \"{{{number}}}{{x}}\")"),
            (_, 1) => format!("filter(x => x % 3 != {number})"),
            _ => format!("map(x => (x * 7 + {number}) % 1000)"),
        };
        self.bind_placed(scope, kind, items.size + items.size / 8, &format!("{} | {call}", items.name));
    }

    fn concat(&mut self, scope: &mut Scope) {
        let kind = self.dice.one_of([Kind::Bytes, Kind::Bytes, Kind::Bytes, Kind::Lines]);
        let (a, b) = (self.read(scope, kind), self.read(scope, kind));
        if a.size + b.size > 3 * self.input_bytes_max {
            // A digest in front still needs all of one stream before any of the other.
            let join = format!("concat({} | sha256() | bytes(), {})", a.as_bytes(), b.as_bytes());
            return self.bind_placed(scope, Kind::Bytes, b.size + BLOCK_BYTES, &join);
        }
        self.bind_placed(scope, kind, a.size + b.size, &format!("concat({}, {})", a.name, b.name));
        if self.dice.percent(25) {
            self.bind_placed(scope, kind, a.size + b.size, &format!("concat({}, {})", b.name, a.name));
        }
    }

    fn zip(&mut self, scope: &mut Scope) {
        let right = self.dice.one_of([Kind::Lines, Kind::Ints]);
        let (a, b, place) = (self.read(scope, Kind::Lines), self.read(scope, right), self.place(scope));
        let join =
            format!("zip({}, {}){place} | map(x => \"{{x.left}}{{len(\"{{x.right}}\") % 10}}\")", a.name, b.name);
        self.bind(scope, Kind::Lines, a.size + a.size / 8, &join);
    }

    fn stop(&mut self, scope: &mut Scope) {
        let kind = self.dice.one_of([Kind::Bytes, Kind::Bytes, Kind::Lines, Kind::Ints]);
        let items = self.read(scope, kind);
        if kind == Kind::Ints {
            // `first` fails on an empty stream.
            return self.bind_placed(
                scope,
                Kind::Int,
                BLOCK_BYTES,
                &format!("concat({}, range(1)) | first()", items.name),
            );
        }
        let count = self.int(scope, if kind == Kind::Bytes { items.size } else { items.size / 14 } + 2);
        self.bind_placed(scope, kind, items.size, &format!("{} | take({count})", items.name));
    }

    fn block(&mut self, scope: &mut Scope) {
        match self.dice.range(0..=6) {
            0 => self.make(scope, Kind::Int),
            1 => self.make(scope, Kind::Text),
            2 => {
                let sum = format!("{} | fold(0, (sum, x) => (sum * 3 + x) % 9973)", self.read(scope, Kind::Ints).name);
                self.bind_placed(scope, Kind::Int, BLOCK_BYTES, &sum);
            }
            3 => {
                let sum = format!("{} + {}", self.read(scope, Kind::Int).name, self.read(scope, Kind::Int).name);
                self.bind(scope, Kind::Int, BLOCK_BYTES, &sum);
            }
            4 => {
                let data = self.read(scope, Kind::Bytes);
                self.bind_placed(scope, Kind::Text, data.size + 1, &format!("{} | text()", data.name));
            }
            _ => {
                let kind = self.dice.one_of([Kind::Int, Kind::Text]);
                let block = self.read(scope, kind);
                self.bind_placed(scope, Kind::Bytes, block.size, &block.as_bytes());
            }
        }
    }
}
