//! Goes through a program's graphs as a run would.

use super::demand::{Demand, ENGINES_MAX, Pool};
use super::flow::Flow;
use super::variables::Variables;
use super::{Command, CommandId, Forecast, GUESS_MAX, Gates, Site, SiteId, union};
use offshoot_graph::{CommandOption, Expr, GraphId, Needs, Node, Op, Place, Program, Shape, Type, Value};
use std::collections::BTreeMap;

/// Nodes visited. It keeps a forecast to some milliseconds, and what lies beyond is asked for when it is wanted.
const STEPS_MAX: usize = 50_000;
/// Graphs within graphs. It bounds the stack.
const DEPTH_MAX: usize = 128;
/// Branches within branches that may not be taken, as in a recursion that data ends.
const BRANCHES_MAX: u32 = 2;
/// The broker looks at each of these whenever anything happens.
const TIMED_MAX: usize = 256;

pub(super) struct Walk<'a> {
    program: &'a Program,
    size_of: &'a dyn Fn(&[u8]) -> Option<u64>,
    steps: usize,
    forecast: Forecast,
    commands: BTreeMap<String, CommandId>,
    sites: BTreeMap<(String, Needs), SiteId>,
    named_pools: BTreeMap<(u64, Needs), SiteId>,
    /// Each command visited, what it waited for, and whether its process would start before that.
    visits: Vec<(CommandId, Gates, bool)>,
}

/// Where a graph or a node runs.
#[derive(Clone, Default)]
struct Context {
    name: String,
    /// It starts once these have ended.
    after: Gates,
    site: Option<SiteId>,
    depth: usize,
    branches: u32,
    is_in_each: bool,
    is_guess: bool,
}

impl Context {
    fn of_node(&self, node: &Node, wires: &[Flow]) -> Self {
        let separator = if self.name.is_empty() || node.label.is_empty() { "" } else { "/" };
        let blocks = node.blocks.iter().map(|&wire| &wires[wire as usize].ends_after);
        let name = [&self.name, separator, &node.label].concat();
        Self { name, after: union(blocks.chain([&self.after])), depth: self.depth + 1, ..*self }
    }
}

impl<'a> Walk<'a> {
    pub fn new(program: &'a Program, size_of: &'a dyn Fn(&[u8]) -> Option<u64>) -> Self {
        let (steps, forecast, commands, sites, named_pools, visits) = Default::default();
        Self { program, size_of, steps, forecast, commands, sites, named_pools, visits }
    }

    pub fn main(mut self, arguments: &[Value], demand: &mut Demand) -> Forecast {
        let arguments = arguments.iter().cloned().map(Some).collect();
        self.graph(self.program.main, &Context::default(), arguments, Vec::new(), demand);
        self.forecast
    }

    /// Gives what is known of the graph's outputs, or nothing if it wasn't looked into.
    fn graph(
        &mut self,
        id: GraphId,
        context: &Context,
        arguments: Vec<Option<Value>>,
        inputs: Vec<Flow>,
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let graph = &self.program.graphs[id as usize];
        self.steps += 1 + graph.nodes.len() + graph.values.len();
        if self.steps > STEPS_MAX || context.depth == DEPTH_MAX {
            return None;
        }
        let mut variables = Variables::default();
        variables.extend(arguments);
        for value in &graph.values {
            variables.extend([variables.eval(value)]);
        }
        let own = variables.len();
        let mut wires = inputs;
        wires.resize(graph.wires.len(), Flow::default());
        for node in &graph.nodes {
            let context = context.of_node(node, &wires);
            variables.extend(node.blocks.iter().map(|&wire| wires[wire as usize].item(0).0));
            let inputs = node.inputs.iter().map(|&wire| wires[wire as usize].clone()).collect();
            let is_of_files =
                node.inputs.first().is_some_and(|&wire| graph.wires[wire as usize] == Shape::Stream(Type::File));
            let mut outputs = self.node(node, &context, &variables, inputs, is_of_files, demand).into_iter().flatten();
            variables.truncate(own);
            for &wire in &node.outputs {
                wires[wire as usize] = outputs.next().unwrap_or_default().delayed(&context.after);
            }
        }
        Some(graph.outputs.iter().map(|&wire| wires[wire as usize].clone()).collect())
    }

    fn node(
        &mut self,
        node: &Node,
        context: &Context,
        variables: &Variables,
        inputs: Vec<Flow>,
        is_of_files: bool,
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let args: Vec<_> = node.args.iter().map(|arg| variables.eval(arg)).collect();
        match &node.op {
            Op::Value => Some(vec![Flow::of_values(args[0].clone().map(|value| [value].into()))]),
            Op::Builtin { name, .. } => {
                Some(vec![Flow::of_builtin(name, &args, &inputs, self.size_of); node.outputs.len()])
            }
            Op::Command(command) => self.command(command, context, variables, &inputs),
            Op::If { condition, then, otherwise } => match variables.eval(condition) {
                Some(holds) => {
                    self.graph(*if holds.as_bool() { then } else { otherwise }, context, args, inputs, demand)
                }
                None if context.branches == BRANCHES_MAX => None,
                None => {
                    let context = Context { branches: context.branches + 1, is_guess: true, ..context.clone() };
                    let [one, other] =
                        [then, otherwise].map(|&id| self.graph(id, &context, args.clone(), inputs.clone(), demand));
                    Some(one?.iter().zip(&other?).map(|(one, other)| one.either(other)).collect())
                }
            },
            Op::Each { body, width, is_linked, .. } => {
                let items = Items { width: count(variables, width)?, are_files: is_of_files || *is_linked };
                self.each(*body, context, items, args, &inputs, demand)
            }
            Op::Scope { body, place: Place::Here | Place::Root | Place::Deferred } => {
                self.graph(*body, context, args, inputs, demand)
            }
            Op::Scope { body, .. } if offshoot_graph::waits_for_miss(&self.program.graphs, *body) => {
                self.graph(*body, context, args, inputs, demand)
            }
            Op::Scope { body, place: Place::Engine(needs) } => {
                let (site, inner, outputs) = self.hand_off(*body, context, variables.needs(needs)?, args, inputs);
                demand.add_engine(site, inner);
                outputs
            }
            Op::Scope { body, place: Place::Pool { needs, size, slots, named, .. } } => {
                let (size, slots, needs) = (count(variables, size)?, count(variables, slots)?, variables.needs(needs)?);
                let name = named.as_ref().and_then(|name| variables.amount(name));
                name.into_iter().for_each(|name| self.share_site(name, context, &needs));
                let (site, inner, outputs) = self.hand_off(*body, context, needs, args, inputs);
                demand.add_pool_item(Pool { site, size, slots, is_named: name.is_some() }, inner);
                outputs
            }
        }
    }

    /// It can't start before its `files` are laid out. Without any, it is taken to wait for its first input.
    fn command(
        &mut self,
        command: &offshoot_graph::Command,
        context: &Context,
        variables: &Variables,
        inputs: &[Flow],
    ) -> Option<Vec<Flow>> {
        let files = command.inputs().into_iter().zip(inputs).find(|(option, _)| *option == CommandOption::Files);
        let input = files.map(|(_, files)| &files.ends_after).or(inputs.first().map(|first| &first.begins_after));
        let after = union(input.into_iter().chain([&context.after]));
        let commands = &mut self.forecast.commands;
        if !self.commands.contains_key(&context.name) && commands.len() < TIMED_MAX {
            let expected = command.options.get(&CommandOption::Expect).and_then(|expr| variables.eval(expr));
            self.commands.insert(context.name.clone(), commands.len());
            commands.push(Command {
                name: context.name.clone(),
                expected: expected.map(|value| value.as_duration()),
                after: after.clone(),
                site: context.site,
                is_in_each: context.is_in_each,
            });
        }
        let id = self.commands.get(&context.name).copied();
        self.visits.push((id.unwrap_or(TIMED_MAX), after.clone(), files.is_none() && after != context.after));
        Some(Flow::of_command(id?, &after, command.has(CommandOption::Emit)))
    }

    /// All the users of a named pool are one site, which is that of the first.
    fn share_site(&mut self, pool: u64, context: &Context, needs: &Needs) {
        let id = *self.named_pools.entry((pool, needs.clone())).or_insert(self.forecast.sites.len());
        if let Some(site) = self.forecast.sites.get_mut(id)
            && self.sites.insert((context.name.clone(), needs.clone()), id).is_none()
        {
            site.other_names.push(context.name.clone());
        }
    }

    fn hand_off(
        &mut self,
        body: GraphId,
        context: &Context,
        needs: Needs,
        args: Vec<Option<Value>>,
        inputs: Vec<Flow>,
    ) -> (SiteId, Demand, Option<Vec<Flow>>) {
        let fresh = self.forecast.sites.len();
        let id = *self.sites.entry((context.name.clone(), needs.clone())).or_insert(fresh);
        if id == fresh {
            let after = (0..self.forecast.commands.len()).filter(|_| fresh < TIMED_MAX).collect();
            self.forecast.sites.push(Site {
                name: context.name.clone(),
                needs,
                after,
                is_inert: true,
                ..Site::default()
            });
        }
        let mut awaited: Vec<_> = inputs.iter().map(|input| input.begins_after.clone()).collect();
        let (first_visit, mut demand) = (self.visits.len(), Demand::default());
        let outputs = self.graph(body, &Context { site: Some(id), ..context.clone() }, args, inputs, &mut demand);

        // It waits for what all its commands do or, if it has none, all its inputs.
        let visits = &self.visits[first_visit..];
        if !visits.is_empty() {
            awaited = visits.iter().map(|(_, after, _)| after.clone()).collect();
        }
        let site = &mut self.forecast.sites[id];
        let is_awaited =
            |gate: &_| outputs.is_some() && !awaited.is_empty() && awaited.iter().all(|it| it.contains(gate));
        site.after.retain(|gate| context.after.contains(gate) || is_awaited(gate));
        site.is_inert &= !visits.iter().any(|(.., starts_early)| *starts_early);
        // A named pool is asked for whole as soon as any step uses it.
        let (is_named, is_in_branch) =
            (self.named_pools.values().any(|&it| it == id), context.branches > 0 && id < TIMED_MAX);
        site.is_guess |= context.is_guess && !is_named;
        site.is_in_branch =
            if is_named && id != fresh { site.is_in_branch && is_in_branch } else { site.is_in_branch || is_in_branch };
        (id, demand, outputs)
    }

    /// Runs the items that start together.
    fn each(
        &mut self,
        body: GraphId,
        context: &Context,
        Items { width, are_files }: Items,
        args: Vec<Option<Value>>,
        inputs: &[Flow],
        demand: &mut Demand,
    ) -> Option<Vec<Flow>> {
        let (items, outer) = inputs.split_first()?;
        let context = Context {
            after: union([&context.after, &items.begins_after]),
            is_in_each: true,
            is_guess: context.is_guess || items.count.is_none(),
            ..context.clone()
        };
        let graph = &self.program.graphs[body as usize];
        let mut outputs = vec![Flow::of_count(Some(0)); graph.outputs.len()];
        for index in 0..items.count.unwrap_or(GUESS_MAX.into()).min(width).min(ENGINES_MAX) {
            let (value, data) = items.item(index);
            let arguments = args.iter().cloned().chain([value]).collect();
            let inputs = are_files
                .then(|| if graph.wires[0] == Shape::Stream(Type::File) { data.as_file() } else { data.clone() })
                .into_iter()
                .chain(outer.iter().cloned())
                .collect();
            let results = self.graph(body, &context, arguments, inputs, demand)?;
            if index == 0 {
                let join = |(result, wire): (&Flow, &u32)| {
                    items.joined(&data, result, matches!(graph.wires[*wire as usize], Shape::Block(_)))
                };
                outputs = results.iter().zip(&graph.outputs).map(join).collect();
            }
        }
        Some(outputs)
    }
}

struct Items {
    width: u64,
    are_files: bool,
}

fn count(variables: &Variables, expr: &Expr) -> Option<u64> {
    variables.amount(expr).filter(|count| *count > 0)
}
