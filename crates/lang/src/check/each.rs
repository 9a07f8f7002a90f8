//! Checks `each`, and `matrix`, which makes items for it.

use super::arguments::{Given, Piped};
use super::assertions::grounds_of;
use super::drafts::node;
use super::linking::{files_back, own_item};
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, Context, all};
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::runs_once;
use crate::emit::{Owner, Ports, Symbol, is_sink, numbered, walk};
use crate::syntax::ast;
use offshoot_graph::{Expr, Function, Node, Op, Place, Value};
use offshoot_treatment::Hidden;

/// Each one nests the pairs that a matrix is made of one level deeper.
const MATRIX_LISTS_MAX: usize = 16;

impl Checker<'_> {
    pub fn each(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        let names = ["items", "body", "width", "keep_going", "stop_early", "label", "after", "weight"];
        let [items, body, width, keep_going, stop_early, label, after, weight] =
            self.assign_fixed(call, piped.input, names, 2, 0)?;
        let (keep_going, stop_early) = (self.flag(keep_going, "keep_going"), self.flag(stop_early, "stop_early"));
        let (items, width, body) = (self.items(items?), self.count_setting(width, "width"), body?);
        let is_linked = after.is_some();
        if let Some(after) = after.as_ref().filter(|_| stop_early == Some(true)) {
            return self.fail(Diagnostic::at(after.span, "items that wait for one another can't stop early"));
        }
        if let Some(weight) = &weight {
            if stop_early == Some(true) {
                return self.fail(Diagnostic::at(
                    weight.span,
                    "with `stop_early`, items start in order, so they can't have a `weight`",
                ));
            } else if width == Some(Expr::Const(Value::Int(1))) {
                let error = Diagnostic::at(
                    weight.span,
                    "at a `width` of 1, items start in order, so they can't have a `weight`",
                );
                return self.fail(error.help("give it a `width`, as in `width: 8`"));
            }
        }
        let items = match &after {
            Some(after) => items.and_then(|items| self.ordered_items(items, label.as_ref(), after)),
            None => items,
        };
        let takes_files = is_linked && body.lambda().is_some_and(|(names, _)| names.len() > 1);
        let (names, body) = self.lambda_syntax(&body, 1 + usize::from(takes_files))?;
        let earlier = is_linked.then(|| self.new_stream(Ty::File));
        let item = items.as_ref().map(|(ty, _)| self.new_parameter(ty, &mut std::iter::empty()));

        let mark = self.names.mark();
        let own = item.clone().map(|item| if is_linked { own_item(item) } else { item });
        let item_label = label.as_ref().zip(own.clone()).map(|(label, own)| self.item_label(label, own, is_linked));
        let item_weight = weight.as_ref().zip(own.clone()).map(|(weight, own)| self.item_weight(weight, own));
        self.bind(&names[0], own);
        names[1..].iter().for_each(|name| self.bind(name, earlier.clone()));
        let outer = if stop_early == Some(true) { self.catching() } else { self.context };
        let context = Context { conditional: true, in_each: true, ..outer };
        let mut grounds = Vec::new();
        let (mut draft, result) = self.drafting(|checker| {
            let used = piped.used || is_linked;
            let result = checker.within(context, |checker| checker.stage(body, Piped::none(used)))?;
            let result = checker.joinable(if used { result } else { Operand::Nothing }, body.span)?;
            let (result, files_at) = if is_linked { checker.files_first(result, body.span)? } else { (result, 0) };
            grounds = grounds_of(&result);
            Some((checker.export(result), files_at))
        });
        self.names.forget(mark);

        let ((_, items), width, (result, files_at), (value, mut file_body)) = (items?, width?, result?, item?.split());
        file_body.extend(earlier.and_then(|files| files.symbol()));
        let value: Vec<_> = value.iter().flat_map(walk::variables).collect();
        let mut item_label = item_label.unwrap_or(Some(None))?;
        let mut item_weight = item_weight.map_or(Some(None), |weight| weight.map(Some))?;
        draft.named.extend(item_label.iter().chain(&item_weight).flat_map(walk::variables));
        let outer = self.builder.captures([&mut draft], &[&value[..], &file_body].concat());
        let inner =
            Ports { args: [&outer.args[..], &value].concat(), inputs: [&file_body[..], &outer.inputs].concat() };
        let places = numbered(&inner.args);
        item_label.iter_mut().chain(&mut item_weight).for_each(|it| walk::rename(it, &mut |symbol| places[&symbol]));
        let owner = match (stop_early?, keep_going?) {
            (true, _) => Owner::Search,
            (false, true) => Owner::KeepGoing,
            (false, false) => Owner::Other,
        };
        let body = self.builder.add(draft, &inner, owner);
        self.searches.extend((owner == Owner::Search).then_some((body, call.name.span)));
        self.weighted.extend(weight.map(|weight| (body, weight.span)));
        let weight = item_weight.map(Box::new);
        let op = Op::Each { body, width, stop_early: None, item_label, weight, has_locators: false, is_linked };
        let each = node("each", op, outer.arg_exprs(), [&[items], &outer.inputs[..]].concat());
        let joined = files_back(self.join_results(each, result, piped.place), files_at);
        Some(self.assertions.noting(joined, grounds))
    }

    /// Items that wait for one another need their labels anyway, and just keep their numbers if those use a block.
    fn item_label(&mut self, label: &Given, item: Operand, is_linked: bool) -> Option<Option<Expr>> {
        let ((names, body), mark) = (self.lambda_syntax(label, 1)?, self.names.mark());
        self.bind(&names[0], Some(item));
        let found = self.pure_value("a label", body);
        self.names.forget(mark);
        let (ty, text) = found?;
        let text = self.value_of(Operand::Value(ty, text), &Ty::String, body.span)?;
        let is_known = self.builder.blocks_in(&text).is_empty();
        if !is_known && !is_linked {
            let error = Diagnostic::at(body.span, "a label can't wait for a block");
            return self.fail(error.help("put what it needs into the items, with `map`"));
        }
        Some(is_known.then_some(text))
    }

    fn item_weight(&mut self, weight: &Given, item: Operand) -> Option<Expr> {
        let ((names, body), mark) = (self.lambda_syntax(weight, 1)?, self.names.mark());
        self.bind(&names[0], Some(item));
        let found = self.pure_value("a weight", body);
        self.names.forget(mark);
        let (ty, amount) = found?;
        let amount =
            if ty == Ty::Int { amount } else { self.value_of(Operand::Value(ty, amount), &Ty::Float, body.span)? };
        if !self.builder.blocks_in(&amount).is_empty() {
            let error = Diagnostic::at(body.span, "a weight can't wait for a block");
            return self.fail(error.help("put what it needs into the items, with `map`"));
        }
        Some(amount)
    }

    /// Once every graph is closed.
    pub fn reject_weights_where_order_shows(&mut self) {
        for (body, span) in std::mem::take(&mut self.weighted) {
            if self.builder.reaches(body, |op| runs_once(op) || Hidden::of(op) == Some(Hidden::Approval)) {
                let title =
                    "items that hold `once`, `live` or an approval start in order, so they can't have a `weight`";
                self.report(Diagnostic::at(span, title).help("to choose their order, put `sort_by` before the `each`"));
            }
        }
    }

    /// How many items an `each` with `stop_early` runs is down to timing, so none may leave anything behind.
    pub fn reject_searches_with_effects(&mut self) {
        for (body, span) in std::mem::take(&mut self.searches) {
            if self.builder.reaches(body, |op| runs_once(op) || is_sink(op, self.registry)) {
                let error = Diagnostic::at(
                    span,
                    "with `stop_early`, the body can't hold a sink, or a `once` or `live` command",
                );
                self.report(error.help("its items may be stopped at any point: give their results, and save those"));
            }
        }
    }

    /// The type of the items, and a wire on which they are encoded one by one.
    fn items(&mut self, argument: Given) -> Option<(Ty, Symbol)> {
        let span = argument.span;
        match self.argument(argument)?.first_part() {
            Operand::Stream(Ty::Byte, bytes) => {
                Some((Ty::Byte, self.helper(Hidden::Widen.name(), Vec::new(), vec![bytes], Ty::Int).symbol()?))
            }
            Operand::Stream(item, wire) => Some((item, wire)),
            files @ Operand::Parcel(_) => Some((Ty::File, self.coerce(files, &Ty::stream(Ty::File), span)?.symbol()?)),
            other => {
                let is_list = matches!(other, Operand::Value(Ty::List(_), _));
                let help = is_list.then(|| "`| items()` turns a list into a stream".into());
                self.fail(self.mismatch(span, "a stream", &other).maybe_help(help))
            }
        }
    }

    /// Prepares an item's result to be joined to those of the others.
    fn joinable(&mut self, result: Operand, span: Span) -> Option<Operand> {
        match result {
            Operand::File(_) | Operand::Parcel(_) => self.coerce(result, &Ty::stream(Ty::File), span),
            Operand::Bundle(parts) => {
                all(parts.into_iter().map(|(name, part)| Some((name, self.joinable(part, span)?)))).map(Operand::Bundle)
            }
            Operand::Streams(..) => {
                let error = Diagnostic::at(span, "the body of an `each` can't give a list of streams");
                self.fail(error.help("join them with `concat(list)`, or give a bundle"))
            }
            _ => self.no_pool(result, span),
        }
    }

    /// Adds the node, with a stream for each leaf of an item's result.
    fn join_results(&mut self, each: Node, result: Operand, place: Option<(Place, Span)>) -> Operand {
        let mut narrow = Vec::new();
        let like = result.map_leaves(&mut |leaf| {
            narrow.push(matches!(leaf, Operand::Value(Ty::Byte, _)));
            match leaf {
                Operand::Value(Ty::Byte, _) => self.new_stream(Ty::Int),
                Operand::Value(item, _) => self.new_stream(item),
                stream => stream,
            }
        });
        let mut narrow = narrow.into_iter();
        self.emit_at(each, like, place).map_leaves(&mut |leaf| match narrow.next() {
            Some(true) => self.helper(Hidden::Narrow.name(), Vec::new(), leaf.split().1, Ty::Byte),
            _ => leaf,
        })
    }

    /// `strings | bytes()`, which is short for `strings | each(text => bytes(text))`.
    pub fn bytes_of_each(&mut self, strings: Symbol, place: Option<(Place, Span)>) -> Operand {
        let text = self.builder.symbol(None);
        let (draft, like) = self.drafting(|checker| {
            let bytes = checker.helper("bytes", vec![Expr::Var(text)], Vec::new(), Ty::Byte);
            checker.export(bytes)
        });
        let body = self.builder.add(draft, &Ports { args: vec![text], inputs: Vec::new() }, Owner::Other);
        let op = Op::Each {
            body,
            width: Expr::Const(Value::Int(1)),
            stop_early: None,
            item_label: None,
            weight: None,
            has_locators: false,
            is_linked: false,
        };
        self.emit_at(node("bytes", op, Vec::new(), vec![strings]), like, place)
    }

    /// `matrix(a: xs, b: ys)` is a stream of `{ a, b }` for every combination. The last list changes fastest.
    pub fn matrix(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        self.no_type_arguments(call)?;
        let named = call.arguments.iter().map(|argument| Some((argument.name.as_ref()?, &argument.value)));
        let named = all(named).filter(|named| (1..=MATRIX_LISTS_MAX).contains(&named.len()) && piped.input.is_none());
        let Some(named) = named else {
            let error =
                Diagnostic::at(call.span, format!("`matrix` takes 1 to {MATRIX_LISTS_MAX} lists, each with a name"));
            return self.fail(error.help("as in `matrix(os: [\"linux\", \"macos\"], shard: [0, 1])`"));
        };
        let lists = all(named.iter().enumerate().map(|(place, (name, list))| match self.expr_value(list)? {
            _ if named[..place].iter().any(|(earlier, _)| earlier.text == name.text) => {
                self.fail(Diagnostic::at(name.span, format!("`{}` is given twice", name.text)))
            }
            (Ty::List(item), list) => Some((name.text.clone(), (*item).clone(), list)),
            (ty, found) => self.fail(self.mismatch(list.span, "a list", &Operand::Value(ty, found))),
        }))?;

        // Pairs nest to the right, as (a, (b, c)), and one lambda then picks the fields out of them.
        let (mut fields, mut rest, count) = (Vec::new(), Expr::Var(0), lists.len());
        for (place, (name, ty, _)) in lists.iter().enumerate() {
            let value = if place + 1 == count { rest.clone() } else { Expr::Field(rest.clone().into(), 0) };
            fields.push(((name.clone(), ty.clone()), value));
            rest = Expr::Field(rest.into(), 1);
        }
        fields.sort_by(|a, b| a.0.0.cmp(&b.0.0));
        let (types, values) = fields.into_iter().unzip();
        let (pair, pairs) = lists.into_iter().map(|(_, ty, list)| (ty, list)).rev().reduce(|right, left| {
            let pair = Ty::record(vec![("left".into(), left.0), ("right".into(), right.0)]);
            (pair, Expr::Call(Function::Product, vec![left.1, right.1]))
        })?;
        let pairs = self.helper("items", vec![pairs], Vec::new(), pair).split().1;
        let op = Op::Builtin { name: "map".into(), lambdas: vec![Expr::Record(values)] };
        let like = self.new_stream(Ty::record(types));
        Some(self.emit_at(node("matrix", op, Vec::new(), pairs), like, piped.place))
    }
}
