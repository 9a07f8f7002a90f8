//! Has a source give locators, and its bodies fetched at the first wire from which all of them are needed on the spot.

use super::known_text::KnownTexts;
use super::mounting::{expect_locators, mounter};
use super::wiring::{DISTANCE_MAX, Reader, Step, Wire, Wiring, builtin_name, is_hand_off};
use super::writing::has_cached;
use crate::emit::local_paths::LocalPaths;
use crate::emit::{runs_once, walk};
use offshoot_graph::{CommandOption, Expr, Location, Op, Place, Value, WireId};
use offshoot_treatment::Hidden;
use std::collections::{BTreeMap, BTreeSet};

/// A request for less than this costs more than sending the bytes along.
const RANGE_BYTES_MIN: i64 = 64 << 10;

/// They keep files for a while. Locators take less room there than bodies, so a body counts as not yet needed.
const KEEPERS: [&str; 8] =
    ["batches", "enumerate", "flatten", "group_by", "join_by", "outer_join_by", "sort_by", "zip"];
/// They make one stream of several.
const JOINERS: [&str; 4] = ["concat", "join_by", "outer_join_by", "zip"];

/// Where the locators on a wire come from.
#[derive(Clone)]
struct Origin {
    source: Step,
    /// The start of an object's URL, or nothing for files on the root's disk.
    place: Vec<u8>,
    /// Whether the wire can't end in a failure half way. Only then may its reader hold files back, to fetch ahead.
    is_sure: bool,
    /// Whether its items are lists of files. Those are better fetched side by side, each by the item that takes it.
    is_batched: bool,
    distance: usize,
}

/// What a reader does with bodies.
enum Use {
    Opens,
    Ignores,
    /// To these wires. `drops` says whether some may get no further.
    Passes {
        to: Vec<Wire>,
        drops: bool,
        leaves: bool,
    },
}

struct Search<'a> {
    wiring: &'a Wiring,
    /// A stored run must go on with the locators that it began with.
    /// The [`JOINERS`] that would mix locators with bytes, or with those of another kind.
    mixers: BTreeSet<Step>,
    /// What [`Self::is_all_needed`] has given.
    needs: BTreeMap<(Wire, bool), bool>,
    /// What [`Self::leads_to_mount`] has given for the readers of these wires.
    mounts: BTreeMap<Wire, bool>,
}

#[derive(Default)]
struct Findings {
    located: BTreeMap<Wire, Origin>,
    /// With the readers that get bytes.
    fetched: BTreeMap<Wire, Vec<Reader>>,
    /// The commands that get locators.
    mounters: Vec<Step>,
    /// The sources of which some bodies may be unwanted.
    sifted: BTreeSet<Step>,
}

/// Says whether it changed anything.
pub fn fetch_late(wiring: &mut Wiring, texts: &KnownTexts, local: &LocalPaths, snapshots: &[Step]) -> bool {
    let origin = |step: Step| {
        let (node, known) = (wiring.node(step), texts.of(step.0, &wiring.node(step).args[0]));
        let place = match Location::is_object(known.folder()) {
            true => known.folder().into(),
            false if builtin_name(node) == "read_files" && local.is_local(step.0, &node.args[0]) => Vec::new(),
            false => return None,
        };
        Some((
            (step.0, *node.outputs.first()?),
            Origin { source: step, place, is_sure: true, is_batched: false, distance: 0 },
        ))
    };
    let sources: Vec<_> = wiring
        .calls_of(&["read", "read_files"])
        .into_iter()
        .filter(|it| !snapshots.contains(it))
        .filter_map(origin)
        .collect();
    let Findings { located, fetched, mounters, sifted } = Search::run(wiring, &sources);
    for (_, origin) in sources.iter().filter(|(wire, _)| located.contains_key(wire)) {
        let (step, node) = (origin.source, wiring.node_mut(origin.source));
        // It follows the arguments of its signature, and says whether a tiny body is better sent along.
        let place = if builtin_name(node) == "read" { 1 } else { 4 };
        node.args.insert(place, Expr::Const(Value::Bool(!sifted.contains(&step))));
    }
    for step in wiring.calls_of(&["chunks"]) {
        let input = (step.0, wiring.node(step).inputs[0]);
        if located.contains_key(&input) && !is_fetched_for(&fetched, input, step, 0) {
            wiring.node_mut(step).op = Hidden::Ranges.op();
        }
    }
    for wire in Vec::from_iter(located.keys().copied().filter(|&wire| wiring.is_files(wire))) {
        for reader in wiring.readers(wire).to_vec() {
            if let Reader::Node { node, port: 0 } = reader
                && !is_fetched_for(&fetched, wire, (wire.0, node), 0)
                && let Op::Each { has_locators, .. } = &mut wiring.node_mut((wire.0, node)).op
            {
                *has_locators = true;
            }
        }
    }
    mounters.into_iter().for_each(|step| expect_locators(wiring, step));
    for (wire, readers) in fetched {
        let Origin { place, is_sure, .. } = &located[&wire];
        let args = vec![Value::String(place.clone().into()), Value::Bool(*is_sure && !place.is_empty())];
        wiring.add_before(wire.0, &readers, Hidden::Fetch, args);
    }
    wiring.settle();
    !located.is_empty()
}

/// Each source of objects on the root, with each step that needs its bytes there.
pub fn openers_on_root(wiring: &Wiring, texts: &KnownTexts, snapshots: &[Step]) -> Vec<(Step, Step)> {
    let (mut search, mut found) = (Search::new(wiring), Vec::new());
    for source in wiring.calls_of(&["read", "read_files"]) {
        let node = wiring.node(source);
        let is_object = Location::is_object(texts.of(source.0, &node.args[0]).folder());
        let counts = is_object && !snapshots.contains(&source) && !wiring.is_away(source);
        let mut pending = Vec::from_iter(node.outputs.first().filter(|_| counts).map(|&wire| (source.0, wire)));
        let mut seen = BTreeSet::new();
        while let Some(wire) = pending.pop() {
            for &reader in
                wiring.readers(wire).iter().filter(|&&it| !search.leads_to_mount(wire, it, 0)).collect::<Vec<_>>()
            {
                let step = match reader {
                    Reader::Node { node, .. } => Some((wire.0, node)),
                    Reader::Output(_) => wiring.only_caller(wire.0),
                };
                match search.use_of(wire, reader, false) {
                    Use::Passes { to, leaves: false, .. } => {
                        pending.extend(to.into_iter().filter(|&it| seen.insert(it)))
                    }
                    Use::Passes { .. } => {
                        found.extend(step.filter(|&it| has_cached(wiring, it)).map(|it| (source, it)))
                    }
                    Use::Opens => found.extend(step.map(|step| (source, step))),
                    Use::Ignores => {}
                }
            }
        }
    }
    found
}

fn is_fetched_for(fetched: &BTreeMap<Wire, Vec<Reader>>, wire: Wire, (_, node): Step, port: usize) -> bool {
    fetched.get(&wire).is_some_and(|readers| readers.contains(&Reader::Node { node, port }))
}

impl<'a> Search<'a> {
    fn new(wiring: &'a Wiring) -> Self {
        Self { wiring, mixers: BTreeSet::new(), needs: BTreeMap::new(), mounts: BTreeMap::new() }
    }

    fn run(wiring: &'a Wiring, sources: &[(Wire, Origin)]) -> Findings {
        let mut search = Self::new(wiring);
        loop {
            let mut findings = Findings::default();
            for (wire, origin) in sources {
                if !search.is_all_needed(*wire, origin.place.is_empty(), 0) {
                    search.spread(*wire, origin.clone(), &mut findings);
                }
            }
            let mixes = |step: &Step| {
                let kind = |(port, &wire): (usize, &WireId)| {
                    let origin = findings.located.get(&(step.0, wire));
                    origin
                        .filter(|_| !is_fetched_for(&findings.fetched, (step.0, wire), *step, port))
                        .map(|it| it.place.is_empty())
                };
                wiring
                    .node(*step)
                    .inputs
                    .iter()
                    .enumerate()
                    .filter(|&(_, &wire)| wiring.is_files((step.0, wire)))
                    .map(kind)
                    .collect::<BTreeSet<_>>()
                    .len()
                    > 1
            };
            let mixers: Vec<Step> = wiring.calls_of(&JOINERS).into_iter().filter(mixes).collect();
            if mixers.is_empty() {
                return findings;
            }
            search.mixers.extend(mixers);
            search.needs.clear();
            search.mounts.clear();
        }
    }

    fn spread(&mut self, wire: Wire, origin: Origin, findings: &mut Findings) {
        let is_local = origin.place.is_empty();
        if let Some(known) = findings.located.get(&wire) {
            // A `concat` has led here before.
            if findings.sifted.contains(&known.source) {
                findings.sifted.extend([origin.source]);
            }
            return;
        }
        findings.located.insert(wire, origin.clone());
        let readers = self.wiring.readers(wire);
        if readers.is_empty() {
            return findings.sifted.extend([origin.source]);
        }
        let is_left_to_items = origin.is_batched
            && matches!(readers, &[only] if matches!(self.use_of(wire, only, is_local), Use::Passes { .. }));
        let is_far = origin.distance >= DISTANCE_MAX;
        let (mounting, mut others): (Vec<Reader>, Vec<_>) =
            readers.iter().partition(|&&reader| !is_local && !is_far && self.leads_to_mount(wire, reader, 0));
        if is_far || !is_left_to_items && others.iter().any(|&reader| self.needs_all(wire, reader, is_local, 0)) {
            findings.fetched.insert(wire, std::mem::take(&mut others));
        }
        findings.mounters.extend(mounting.iter().filter_map(|&reader| mounter(self.wiring, wire.0, reader)));
        for (at, &reader) in mounting.iter().chain(&others).enumerate() {
            let is_sure = origin.is_sure && self.is_sure(wire.0, reader);
            let used = if at < mounting.len() {
                self.use_for_mount(wire, reader)
            } else {
                self.use_of(wire, reader, is_local)
            };
            match used {
                Use::Passes { to, drops, .. } => {
                    findings.sifted.extend(drops.then_some(origin.source));
                    let is_batched = self.gives_batches(wire.0, reader).unwrap_or(origin.is_batched);
                    let next = Origin { is_sure, is_batched, distance: origin.distance + 1, ..origin.clone() };
                    to.into_iter().for_each(|wire| self.spread(wire, next.clone(), findings));
                }
                Use::Opens | Use::Ignores => findings.sifted.extend([origin.source]),
            }
        }
    }

    /// Whether nothing could be saved by fetching its bodies any later. The root's files can be read nowhere else.
    fn is_all_needed(&mut self, wire: Wire, is_local: bool, distance: usize) -> bool {
        if let Some(&known) = self.needs.get(&(wire, is_local)) {
            return known;
        }
        let readers = self.wiring.readers(wire);
        let is_needed = (is_local || !readers.iter().any(|&reader| self.leads_to_mount(wire, reader, 0)))
            && readers.iter().any(|&reader| self.needs_all(wire, reader, is_local, distance));
        self.needs.insert((wire, is_local), is_needed);
        is_needed
    }

    fn needs_all(&mut self, wire: Wire, reader: Reader, is_local: bool, distance: usize) -> bool {
        match self.use_of(wire, reader, is_local) {
            Use::Opens => true,
            Use::Ignores | Use::Passes { drops: true, .. } => false,
            Use::Passes { leaves: true, .. } if !is_local => false,
            Use::Passes { .. } if self.may_start_largest_first(wire.0, reader) => false,
            Use::Passes { to, .. } => {
                distance >= DISTANCE_MAX || to.into_iter().all(|next| self.is_all_needed(next, is_local, distance + 1))
            }
        }
    }

    /// Whether it is an `each` of commands, which must see its files' sizes before it reads any of them.
    fn may_start_largest_first(&self, graph: usize, reader: Reader) -> bool {
        let Reader::Node { node, port: 0 } = reader else { return false };
        let Op::Each { body, width, weight, stop_early: None, .. } = &self.wiring.node((graph, node)).op else {
            return false;
        };
        let (mut seen, mut pending, mut has_command) = (BTreeSet::from([*body]), vec![*body], false);
        while let Some(id) = pending.pop() {
            for node in &self.wiring.graphs[id as usize].nodes {
                // Fresh engines get their files sooner from a source that reads ahead: see `journal/start-order.md`.
                let is_on_engine = matches!(node.op, Op::Scope { place: Place::Engine(_), .. });
                if runs_once(&node.op) || is_on_engine && weight.is_none() {
                    return false;
                }
                // A worker's items are too many and too brief to pay for a step each.
                has_command |=
                    matches!(&node.op, Op::Command(it) if weight.is_some() || !it.has(CommandOption::Worker));
                pending.extend(walk::bodies(&node.op).into_iter().filter(|&body| seen.insert(body)));
            }
        }
        // Away from the root, files that it had yet to read couldn't be sent ahead.
        has_command && !self.wiring.is_away((graph, node)) && *width != Expr::Const(Value::Int(1))
    }

    /// Whether the locators of objects can get from this reader to a command's `mounted`.
    fn leads_to_mount(&mut self, wire: Wire, reader: Reader, distance: usize) -> bool {
        let Use::Passes { to, .. } = self.use_for_mount(wire, reader) else {
            return mounter(self.wiring, wire.0, reader).is_some();
        };
        let leads = |next: Wire| {
            let leads = self.mounts.get(&next).copied().unwrap_or_else(|| {
                self.wiring.readers(next).iter().any(|&reader| self.leads_to_mount(next, reader, distance + 1))
            });
            *self.mounts.entry(next).or_insert(leads)
        };
        distance < DISTANCE_MAX && to.into_iter().any(leads)
    }

    /// On the way to a mount, locators also pass steps that would otherwise gain nothing by them.
    fn use_for_mount(&self, wire: Wire, reader: Reader) -> Use {
        let Reader::Node { node, port } = reader else { return self.use_of(wire, reader, false) };
        let (wiring, step) = (self.wiring, (wire.0, node));
        let (node, passes) = (wiring.node(step), |to| Use::Passes { to, drops: false, leaves: false });
        match node.op {
            Op::Each { .. } if port > 0 => {
                // The body of an `each` over values has no wire for its item.
                let inside = |body: usize| (body, wiring.graphs[body].inputs - (node.inputs.len() - port) as WireId);
                wiring.own_bodies(step).map_or(Use::Opens, |bodies| passes(bodies.into_iter().map(inside).collect()))
            }
            _ => self.use_of(wire, reader, false),
        }
    }

    /// Whether the files on a wire reach a step that finds their sizes, which it would do by the lengths of their locators.
    fn is_measured(&self, wire: Wire) -> bool {
        let (mut seen, mut pending) = (BTreeSet::from([wire]), vec![wire]);
        while let Some(wire) = pending.pop() {
            for &reader in self.wiring.readers(wire) {
                if let Reader::Node { node, .. } = reader {
                    let node = self.wiring.node((wire.0, node));
                    if KEEPERS.contains(&builtin_name(node)) || Hidden::of(&node.op) == Some(Hidden::Sized) {
                        return true;
                    } else if builtin_name(node) == "file" {
                        continue;
                    }
                }
                if let Use::Passes { to, .. } = self.use_for_mount(wire, reader) {
                    pending.extend(to.into_iter().filter(|&next| seen.insert(next)));
                }
            }
        }
        false
    }

    fn use_of(&self, wire: Wire, reader: Reader, is_local: bool) -> Use {
        let (wiring, is_files) = (self.wiring, self.wiring.is_files(wire));
        let passes = |to| Use::Passes { to, drops: false, leaves: false };
        let (step, port) = match reader {
            Reader::Node { node, port } => ((wire.0, node), port),
            // What a program reads inside a hand-off, it may have the right to read only there.
            Reader::Output(port) => {
                let is_here = |step: &Step| matches!(wiring.node(*step).op, Op::Scope { place: Place::Here, .. });
                let caller = wiring.only_caller(wire.0).filter(is_here);
                return caller.map_or(Use::Opens, |step| passes(vec![(step.0, wiring.node(step).outputs[port])]));
            }
        };
        let node = wiring.node(step);
        let onward = || node.outputs.first().map(|&output| (step.0, output)).into_iter().collect();
        match (&node.op, builtin_name(node), Hidden::of(&node.op)) {
            // Every item reads the others, which reach an engine once as a stream.
            (Op::Each { .. }, ..) if port > 0 => Use::Opens,
            (Op::Each { .. } | Op::Scope { .. } | Op::If { .. }, ..) => {
                wiring.own_bodies(step).map_or(Use::Opens, |bodies| {
                    let to = bodies.into_iter().map(|body| (body, port as WireId)).collect();
                    Use::Passes { to, drops: false, leaves: is_hand_off(node) }
                })
            }
            (_, "count" | "fold" | "fold_by" | "map", _) if is_files => Use::Ignores,
            _ if self.mixers.contains(&step) => Use::Opens,
            (_, name, _)
                if is_files && (KEEPERS.contains(&name) || ["filter", "inside", "skip", "take"].contains(&name)) =>
            {
                Use::Passes { to: onward(), drops: true, leaves: false }
            }
            (_, "concat", _) if is_files => passes(onward()),
            (_, "chunks", _) if matches!(node.args[0], Expr::Const(Value::Int(..RANGE_BYTES_MIN))) => Use::Opens,
            (_, "chunks" | "under", _) | (.., Some(Hidden::Copy | Hidden::Enter | Hidden::Item | Hidden::Sized)) => {
                passes(onward())
            }
            // It fills holes in, which only local files have.
            (.., Some(Hidden::Content)) if !is_local => passes(onward()),
            (_, "file", _) if !is_local && !self.is_measured((step.0, node.outputs[0])) => passes(onward()),
            _ => Use::Opens,
        }
    }

    /// `None` if it gives them as they came.
    fn gives_batches(&self, graph: usize, reader: Reader) -> Option<bool> {
        let Reader::Node { node, .. } = reader else { return None };
        let node = self.wiring.node((graph, node));
        match (&node.op, builtin_name(node)) {
            (_, "batches" | "group_by") => Some(true),
            (Op::Each { .. }, _) | (_, "flatten") => Some(false),
            _ => None,
        }
    }

    fn is_sure(&self, graph: usize, reader: Reader) -> bool {
        let Reader::Node { node, .. } = reader else { return true };
        match &self.wiring.node((graph, node)).op {
            Op::Builtin { name, lambdas } => {
                !JOINERS.contains(&&**name)
                    && !["file", "inside", "under"].contains(&&**name)
                    && !lambdas.iter().any(Expr::can_fail)
            }
            _ => true,
        }
    }
}
