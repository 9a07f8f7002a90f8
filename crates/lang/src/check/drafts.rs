//! Adds values, nodes and subgraphs to the graph being built.

use super::Checker;
use super::assertions::{Ground, grounds_of_value};
use super::operand::Operand;
use super::parcels::Parcel;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Draft, Owner, Symbol, walk};
use crate::limits::{EXPRESSION_PARTS_MAX, NESTING_MAX};
use offshoot_graph::{BinaryOp, Expr, Node, Op, Place, Shape, Value};
use std::collections::{BTreeMap, HashMap, HashSet};

/// A node with no outputs yet.
pub fn node(label: &str, op: Op, args: Vec<Expr>, inputs: Vec<Symbol>) -> Node {
    Node { label: label.into(), op, blocks: Vec::new(), args, inputs, outputs: Vec::new() }
}

impl Checker<'_> {
    /// Runs `walk` on a graph of its own.
    pub fn drafting<T>(&mut self, walk: impl FnOnce(&mut Self) -> T) -> (Draft, T) {
        self.resume(Draft::default(), walk)
    }

    pub fn resume<T>(&mut self, draft: Draft, walk: impl FnOnce(&mut Self) -> T) -> (Draft, T) {
        let outer = std::mem::replace(&mut self.draft, draft);
        let result = walk(self);
        (std::mem::replace(&mut self.draft, outer), result)
    }

    pub fn new_stream(&mut self, item: Ty) -> Operand {
        let carried = if item.holds_files() { &Ty::File } else { &item };
        let wire = self.builder.symbol(Some(Shape::Stream(carried.lower())));
        Operand::Stream(item, wire)
    }

    /// What a parameter of this type is inside its treatment. `lengths` are those of its lists of streams.
    pub fn new_parameter(&mut self, ty: &Ty, lengths: &mut impl Iterator<Item = usize>) -> Operand {
        match ty {
            Ty::Stream(item) => self.new_stream((**item).clone()),
            Ty::File => {
                Operand::File([self.new_parameter(&Ty::file_header(), lengths), self.new_stream(Ty::File)].into())
            }
            _ if ty.holds_files() => Parcel::whole(ty, Expr::Var(self.builder.symbol(None)), self.new_stream(Ty::File)),
            Ty::Bundle(parts) => Operand::Bundle(
                parts.iter().map(|(name, ty)| (name.clone(), self.new_parameter(ty, lengths))).collect(),
            ),
            Ty::List(stream) if ty.is_stream_list() => {
                let streams = (0..lengths.next().unwrap_or(1)).map(|_| self.new_parameter(stream, lengths)).collect();
                Operand::Streams(stream.parts()[0].clone(), streams)
            }
            Ty::Pool => self.pool_parameter(),
            Ty::Nothing => Operand::Nothing,
            _ => Operand::Value(ty.clone(), Expr::Var(self.builder.symbol(None))),
        }
    }

    /// Adds a new wire to `wires` for each leaf of `like`, and gives the operand that reads them.
    pub fn outputs(&mut self, wires: &mut Vec<Symbol>, like: Operand) -> Operand {
        like.map_leaves(&mut |leaf| {
            let output = match leaf {
                Operand::Value(ty, _) => {
                    let wire = self.builder.symbol(Some(Shape::Block(ty.lower())));
                    Operand::Value(ty, Expr::Var(wire))
                }
                Operand::Stream(item, _) => self.new_stream(item),
                other => other,
            };
            wires.extend(output.symbol());
            output
        })
    }

    /// Adds a node whose result has type `result`.
    pub fn emit(&mut self, node: Node, result: &Ty) -> Operand {
        let like = self.new_parameter(result, &mut std::iter::empty());
        self.emit_like(node, like)
    }

    pub fn emit_like(&mut self, mut node: Node, like: Operand) -> Operand {
        let result = self.outputs(&mut node.outputs, like);
        self.draft.nodes.push(node);
        result
    }

    /// Adds a built-in that the program didn't write, and gives its stream of `item`.
    pub fn helper(&mut self, name: &str, args: Vec<Expr>, inputs: Vec<Symbol>, item: Ty) -> Operand {
        self.labelled_helper(name.trim_start_matches('_'), name, args, inputs, item)
    }

    /// One that messages call `label`, since its own name would mean nothing to the program's author.
    pub fn labelled_helper(
        &mut self,
        label: &str,
        name: &str,
        args: Vec<Expr>,
        inputs: Vec<Symbol>,
        item: Ty,
    ) -> Operand {
        let op = Op::Builtin { name: name.into(), lambdas: Vec::new() };
        self.emit(node(label, op, args, inputs), &Ty::stream(item))
    }

    /// Computes each value once, so that the operand can be copied freely.
    pub fn define(&mut self, operand: Operand, label: &str) -> Operand {
        operand.map_leaves(&mut |leaf| match leaf {
            Operand::Value(_, Expr::Var(_) | Expr::Const(Value::Bool(_) | Value::Int(_))) => leaf,
            Operand::Value(ty, expr)
                if self.builder.blocks_in(&expr).is_empty() && !(self.context.caught && expr.can_fail()) =>
            {
                let variable = self.builder.symbol(None);
                self.assertions.note(Ground::Symbol(variable), grounds_of_value(&ty, &expr));
                self.draft.values.push((variable, expr));
                Operand::Value(ty, Expr::Var(variable))
            }
            Operand::Value(ty, expr) => self.emit_value(label, &ty, expr),
            _ => leaf,
        })
    }

    fn emit_value(&mut self, label: &str, ty: &Ty, expr: Expr) -> Operand {
        let grounds = grounds_of_value(ty, &expr);
        let block = self.emit(node(label, Op::Value, vec![expr], Vec::new()), ty);
        self.assertions.noting(block, grounds)
    }

    /// Has the values that could fail computed although nothing reads them, as those of a `let` are.
    pub fn compute_unread(&mut self, operand: Operand) -> Operand {
        operand.map_leaves(&mut |leaf| match &leaf {
            Operand::Value(_, expr) if expr.can_fail() => self.define(leaf, "value"),
            _ => leaf,
        })
    }

    /// Makes each leaf an output of the graph being built.
    pub fn export(&mut self, operand: Operand) -> Operand {
        operand.map_leaves(&mut |leaf| {
            let on_wire = leaf.symbol().is_some_and(|symbol| self.builder.is_wire(symbol));
            let leaf = match leaf {
                Operand::Value(ty, expr) if !on_wire => self.emit_value("value", &ty, expr),
                _ => leaf,
            };
            self.draft.outputs.extend(leaf.symbol());
            leaf
        })
    }

    /// Closes a draft, and gives the node that runs it with whatever it uses from outside.
    pub fn scope(&mut self, label: &str, mut draft: Draft, owner: Owner, place: Place) -> Node {
        let ports = self.builder.captures([&mut draft], &[]);
        let body = self.builder.add(draft, &ports, owner);
        node(label, Op::Scope { body, place }, ports.arg_exprs(), ports.inputs)
    }

    /// Has `result` also work out each definition of a pure draft that could fail, as a graph would. A lambda does
    /// that only for its statements, and for what nothing else uses.
    pub fn with_checks(&self, draft: &Draft, result: Expr) -> Expr {
        let blocks = draft.nodes.iter().map(|node| (node.outputs[0], &node.args[0]));
        let definitions: BTreeMap<_, _> =
            draft.values.iter().map(|(symbol, value)| (*symbol, value)).chain(blocks).collect();
        let (mut reached, mut parts) = (HashSet::new(), Vec::new());
        note_always_reached(&result, &mut reached);
        let is_lambda = self.context.pure.is_some();
        let mut fallible = HashSet::new();
        for (&symbol, definition) in &definitions {
            let reads_fallible = || walk::variables(definition).iter().any(|read| fallible.contains(read));
            if definition.can_fail() || is_lambda && reads_fallible() {
                fallible.insert(symbol);
            }
        }
        let used: HashSet<_> = definitions.values().copied().chain([&result]).flat_map(walk::variables).collect();
        for (symbol, definition) in definitions.into_iter().rev() {
            let is_due = !is_lambda || self.statements.contains(&symbol) || !used.contains(&symbol);
            if is_due && fallible.contains(&symbol) && reached.insert(symbol) {
                parts.push(Expr::Var(symbol));
            }
            if reached.contains(&symbol) {
                note_always_reached(definition, &mut reached);
            }
        }
        if parts.is_empty() {
            return result;
        }
        parts.reverse();
        let last = parts.len() as u32;
        parts.push(result);
        Expr::Field(Expr::Record(parts).into(), last)
    }

    /// Writes the definitions of a pure draft out in `expr`, so that none is evaluated unless it is reached.
    pub fn inline(&mut self, draft: Draft, mut expr: Expr, span: Span) -> Option<Expr> {
        let blocks = draft.nodes.into_iter().map(|mut node| (node.outputs[0], node.args.remove(0)));
        // Symbols rise, so each definition comes after those that it uses.
        let definitions: BTreeMap<_, _> = draft.values.into_iter().chain(blocks).collect();
        let mut sizes = HashMap::new();
        for (symbol, definition) in &definitions {
            sizes.insert(*symbol, measure(definition, &sizes));
        }
        let (parts, depth) = measure(&expr, &sizes);
        if parts > EXPRESSION_PARTS_MAX || depth > 2 * NESTING_MAX {
            let error = Diagnostic::at(span, "this expression is too large once its `let`s are written out");
            return self.fail(error.help("move some of it into a treatment, or a step of its own"));
        }
        self.spend(parts, span)?;
        substitute(&mut expr, &definitions);
        Some(expr)
    }
}

/// Adds the variables that every evaluation of it reads.
fn note_always_reached(expr: &Expr, reached: &mut HashSet<Symbol>) {
    match expr {
        Expr::Var(symbol) => _ = reached.insert(*symbol),
        Expr::If(first, ..) | Expr::Binary(BinaryOp::And | BinaryOp::Or, first, _) => {
            note_always_reached(first, reached)
        }
        _ => expr.children().into_iter().for_each(|child| note_always_reached(child, reached)),
    }
}

/// How many parts it has and how deep they go, with the variables in `sizes` written out.
fn measure(expr: &Expr, sizes: &HashMap<Symbol, (usize, usize)>) -> (usize, usize) {
    if let Expr::Var(symbol) = expr {
        return sizes.get(symbol).copied().unwrap_or((1, 1));
    }
    let parts = expr.children().into_iter().map(|child| measure(child, sizes));
    parts.fold((1, 1), |(size, depth), part| (size.saturating_add(part.0), depth.max(part.1 + 1)))
}

fn substitute(expr: &mut Expr, definitions: &BTreeMap<Symbol, Expr>) {
    if let Expr::Var(symbol) = expr
        && let Some(definition) = definitions.get(symbol)
    {
        *expr = definition.clone();
    }
    expr.children_mut().into_iter().for_each(|child| substitute(child, definitions));
}
