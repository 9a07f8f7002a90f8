//! Compiles the bodies of treatments: one graph for each set of type arguments.

use super::assertions::Ground;
use super::declarations::Signature;
use super::names::Names;
use super::operand::Operand;
use super::types::Ty;
use super::{Checker, Context, all};
use crate::diagnostics::{Diagnostic, Span, suggest};
use crate::emit::{Owner, Ports, numbered, walk};
use crate::limits::INSTANCES_MAX;
use crate::syntax::ast;
use offshoot_graph::{Expr, GraphId, Parameter};
use std::collections::{HashMap, VecDeque};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Instance {
    pub treatment: usize,
    pub types: Vec<Ty>,
    /// Of its lists of streams.
    pub lengths: Vec<usize>,
    /// See [`Context::caught`].
    pub caught: bool,
    /// The call, if an `after` waits for it. What it waits for in there depends on what that call is given.
    pub awaited: Option<Span>,
}

impl Instance {
    /// Of a treatment that isn't generic, and that nothing calls.
    pub fn plain(treatment: usize) -> Self {
        Self { treatment, types: Vec::new(), lengths: Vec::new(), caught: false, awaited: None }
    }
}

#[derive(Default)]
pub struct Instances {
    graphs: HashMap<Instance, GraphId>,
    queue: VecDeque<(Instance, GraphId, Context)>,
    copies: usize,
}

impl Signature {
    /// Whether it is compiled afresh for different calls.
    fn is_generic(&self) -> bool {
        !self.generics.is_empty() || self.parameters.iter().any(|parameter| parameter.ty.contains(Ty::is_stream_list))
    }
}

impl Checker<'_> {
    /// Checks every treatment, called or not, and then the copies that calls asked for.
    pub fn compile_treatments(&mut self) {
        for (treatment, definition) in self.declarations.definitions.iter().enumerate() {
            let Some(signature) = &definition.signature else { continue };
            let types = signature.generics.iter().cloned().map(Ty::Opaque).collect();
            let instance = Instance { types, ..Instance::plain(treatment) };
            let (id, probing) = (self.builder.reserve(Owner::Treatment), signature.is_generic());
            self.instances.graphs.insert(instance.clone(), id);
            self.instances.queue.push_back((instance, id, Context { treatment, probing, ..Context::default() }));
        }
        while let Some((instance, id, context)) = self.instances.queue.pop_front() {
            // A copy would only repeat, in other words, what is wrong with the treatment itself.
            if context.called_at.is_none() || self.diagnostics.is_empty() {
                self.within(context, |checker| checker.compile_body(instance, id));
            }
        }
    }

    /// The graph that a call at `span` runs.
    pub fn instantiate(&mut self, instance: Instance, span: Span) -> Option<GraphId> {
        if let Some(id) = self.instances.graphs.get(&instance) {
            return Some(*id);
        }
        let id = self.builder.reserve(Owner::Treatment);
        if self.context.probing {
            return Some(id);
        }
        self.instances.copies += usize::from(!instance.types.is_empty() || !instance.lengths.is_empty());
        if self.instances.copies > INSTANCES_MAX {
            let title = format!("generic treatments are called with more than {INSTANCES_MAX} different sets of types");
            return self.fail(Diagnostic::at(span, title));
        }
        let context = Context {
            treatment: instance.treatment,
            called_at: Some(span),
            caught: instance.caught,
            awaited: instance.awaited.is_some(),
            ..Context::default()
        };
        self.instances.graphs.insert(instance.clone(), id);
        self.instances.queue.push_back((instance, id, context));
        Some(id)
    }

    fn compile_body(&mut self, instance: Instance, id: GraphId) -> Option<()> {
        let definition = &self.declarations.definitions[instance.treatment];
        let (syntax, signature) = (definition.syntax, definition.signature.clone()?);
        self.generics = signature.generics.iter().cloned().zip(instance.types.clone()).collect();
        self.names = Names::default();
        let types: Vec<_> = instance.types.into_iter().map(Some).collect();
        let (mut ports, mut lengths) = (Ports::default(), instance.lengths.into_iter());
        for parameter in &signature.parameters {
            let ty = parameter.ty.substitute(&types);
            if let Some(default) = &parameter.default {
                self.default_value(default, &ty);
            }
            let operand = self.new_parameter(&ty, &mut lengths);
            let (values, streams) = operand.clone().split();
            ports.args.extend(values.iter().flat_map(walk::variables));
            ports.inputs.extend(streams);
            self.bind(&parameter.name, Some(operand));
        }
        let (draft, done) = self.drafting(|checker| checker.body(syntax, &signature.result.substitute(&types)));
        let is_called_from_outside = ["main", "finally"].contains(&&*syntax.signature.name.text);
        for (at, &parameter) in ports.args.iter().chain(&ports.inputs).enumerate().filter(|_| !is_called_from_outside) {
            self.assertions.note(Ground::Symbol(parameter), [Ground::Argument(id, at)]);
        }
        for (at, &output) in draft.outputs.iter().enumerate() {
            self.assertions.note(Ground::Result(id, at), [Ground::Symbol(output)]);
        }
        done.map(|()| self.builder.close(id, draft, &ports))
    }

    fn body(&mut self, syntax: &ast::Treatment, wanted: &Ty) -> Option<()> {
        let result = self.block(&syntax.body, syntax.signature.result.is_some())?;
        let Some(declared) = &syntax.signature.result else { return Some(()) };
        match self.try_coerce(result, wanted, super::control::result_span(&syntax.body)) {
            Ok(result) => _ = self.export(result),
            Err(error) => self.fail(error.related(declared.span, "the result is declared here"))?,
        }
        Some(())
    }

    /// A parameter's default, over the names in scope.
    pub fn default_value(&mut self, default: &ast::Expr, ty: &Ty) -> Option<Expr> {
        let (found, expr) = self.pure_value("a default", default)?;
        self.value_of(Operand::Value(found, expr), ty, default.span)
    }

    /// The graph of `main`, and what the command line may give it.
    pub fn main(&mut self, path: &str) -> Option<(GraphId, Vec<Parameter>)> {
        let Some(treatment) = self.entry_point("main") else { return self.missing_main(path) };
        let definition = &self.declarations.definitions[treatment];
        let (syntax, signature) = (&definition.syntax.signature, definition.signature.clone()?);
        if let Some(generic) = syntax.generics.first() {
            return self.fail(Diagnostic::at(generic.span, "`main` can't be generic"));
        }
        if let Some(result) = &syntax.result {
            let help = "send its output to a sink, such as `write(path)` or `stdout()`";
            self.report(Diagnostic::at(result.span, "`main` can't have a result").help(help));
        }
        (self.names, self.generics) = (Names::default(), Vec::new());
        let mut variables = Vec::new();
        let parameters = all(signature.parameters.iter().map(|parameter| {
            let default = parameter.default.as_ref().map(|default| self.default_value(default, &parameter.ty));
            let operand = self.new_parameter(&parameter.ty, &mut std::iter::empty());
            variables.extend(operand.symbol());
            self.bind(&parameter.name, Some(operand));
            if !parameter.ty.is_value() {
                let error = Diagnostic::at(parameter.name.span, "`main` takes only values, from the command line");
                return self.fail(error.help("take a path, and `read` it"));
            }
            if !parameter.ty.is_secret() && parameter.ty.contains(|part| *part == Ty::Secret) {
                let error = Diagnostic::at(parameter.name.span, "each secret needs a parameter of its own");
                return self.fail(
                    error.help("its type must be `Secret` or `Option<Secret>`: one can't be in a list or a record"),
                );
            }
            let mut default = default.map_or(Some(None), |default| default.map(Some))?;
            let places = numbered(&variables);
            default.iter_mut().for_each(|expr| walk::rename(expr, &mut |symbol| places[&symbol]));
            Some(Parameter { name: parameter.name.text.to_string(), ty: parameter.ty.lower(), default })
        }))?;
        Some((*self.instances.graphs.get(&Instance::plain(treatment))?, parameters))
    }

    fn missing_main<T>(&mut self, path: &str) -> Option<T> {
        // An editor may have a library open.
        if !self.diagnostics.is_empty() || self.notes.is_some() {
            return None;
        }
        let names = self.declarations.treatments.names_in(self.declarations.main_file, &self.declarations.visibility);
        let near = names.filter(|name| suggest(name, ["main"]).is_some()).min();
        let help = near.map_or("a program starts at `treatment main(...) { ... }`".into(), |name| {
            format!("is `{name}` meant to be `main`?")
        });
        self.fail(Diagnostic::unplaced(format!("`{path}` has no treatment named `main`")).help(help))
    }
}
