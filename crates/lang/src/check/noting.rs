//! Notes for an editor: what each name stands for, and what could stand at the cursor. Without one, nothing is noted.

use super::Checker;
use super::calls::FORMS;
use super::declarations::Signature;
use super::expressions::part_named;
use super::operand::Operand;
use super::order::ORDER_ARGUMENTS;
use super::types::Ty;
use crate::diagnostics::Span;
use crate::editor::{Completion, CompletionKind, Meaning};
use crate::syntax::KEYWORDS;
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{CommandOption, Function};

fn completion(name: &str, kind: CompletionKind, detail: impl ToString) -> Completion {
    Completion { name: name.into(), kind, detail: detail.to_string(), doc: "" }
}

fn signature_text(name: &str, Signature { generics, parameters, result }: &Signature) -> String {
    let generics = if generics.is_empty() { String::new() } else { format!("<{}>", generics.join(", ")) };
    let parameters = parameters
        .iter()
        .map(|own| format!("{}: {}{}", own.name.text, own.ty, if own.default.is_some() { " = ..." } else { "" }));
    let result = if *result == Ty::Nothing { String::new() } else { format!(" -> {result}") };
    format!("treatment {name}{generics}({}){result}", Vec::from_iter(parameters).join(", "))
}

impl Checker<'_> {
    /// A copy of a generic treatment notes nothing, since its own text has no such types.
    fn note(&mut self, name: &ast::Name, meaning: impl FnOnce(&Self) -> Option<Meaning>) {
        if self.notes.is_some() && name.span.file == 0 && self.context.called_at.is_none() {
            let meaning = meaning(self).map(|meaning| (name.span, meaning));
            self.notes.iter_mut().zip(meaning).for_each(|(notes, noted)| notes.meanings.extend([noted]));
        }
    }

    fn offer(&mut self, name: &ast::Name, completions: impl FnOnce(&Self) -> Vec<Completion>) {
        let cursor = self.notes.as_ref().and_then(|notes| notes.cursor);
        if name.span.file == 0 && cursor.is_some_and(|cursor| (name.span.start..name.span.end).contains(&cursor)) {
            let mut offered = completions(self);
            self.notes.iter_mut().for_each(|notes| notes.completions.get_or_insert_default().append(&mut offered));
        }
    }

    fn type_text(&self, operand: &Operand) -> String {
        self.describe(operand).trim_matches('`').into()
    }

    /// Brings a name into scope.
    pub fn bind(&mut self, name: &ast::Name, operand: Option<Operand>) {
        self.note_value(name, operand.as_ref(), Some(name.span));
        self.names.bind(name, operand);
    }

    pub fn note_value(&mut self, name: &ast::Name, operand: Option<&Operand>, definition: Option<Span>) {
        self.note(name, |checker| {
            let ty = operand.map_or("?".into(), |operand| checker.type_text(operand));
            Some(Meaning { declaration: format!("{}: {ty}", name.text), doc: "", definition })
        });
    }

    pub fn note_name(&mut self, name: &ast::Name, operand: Option<&Operand>) {
        if self.notes.is_some() {
            let constant = || self.constants.table.place_of(name, &self.declarations.visibility);
            let definition = self.names.place_of(&name.text).or_else(constant);
            definition.into_iter().for_each(|place| self.note_value(name, operand, Some(place)));
            self.offer_expressions(name);
        }
    }

    fn offer_expressions(&mut self, name: &ast::Name) {
        self.offer(name, |checker| {
            let typed = |name| checker.names.get(name).and_then(|it| Some(checker.type_text(it.as_ref()?)));
            let constants = checker.constants.table.names_in(0, &checker.declarations.visibility);
            let values = checker.names.all().chain(constants.map(|name| -> &str { name })).chain(["none"]);
            let values = values.map(|name| completion(name, CompletionKind::Value, typed(name).unwrap_or_default()));
            values.chain(KEYWORDS.map(|word| completion(word, CompletionKind::Keyword, ""))).collect()
        });
        self.offer_callables(name);
    }

    pub fn offer_callables(&mut self, name: &ast::Name) {
        self.offer(name, |checker| {
            let callable = |text: &str| {
                let Meaning { declaration, doc, .. } =
                    checker.callee(&ast::Name { text: text.into(), span: name.span })?;
                Some(Completion { doc, ..completion(text, CompletionKind::Callable, declaration) })
            };
            checker.callable_names(name).filter_map(callable).collect()
        });
    }

    pub fn offer_words(&mut self, name: &ast::Name, kind: CompletionKind, words: &[&str]) {
        self.offer(name, |_| words.iter().map(|word| completion(word, kind, "")).collect());
    }

    pub fn note_callee(&mut self, name: &ast::Name) {
        self.note(name, |checker| checker.callee(name));
        self.offer_callables(name);
    }

    fn callee(&self, name: &ast::Name) -> Option<Meaning> {
        if let Some(place) = self.treatment_named(name) {
            let own = &self.declarations.definitions[place.ok()?];
            let declaration = signature_text(&name.text, own.signature.as_ref()?);
            return Some(Meaning { declaration, doc: "", definition: Some(own.syntax.signature.name.span) });
        }
        let form = FORMS.iter().filter(|form| form.name() == &*name.text).map(|form| (form.signature, form.doc));
        let builtin = self.registry.get(&name.text).filter(|it| !it.is_hidden()).map(|it| (it.signature, it.doc));
        let function = Function::ALL.iter().filter(|function| function.name() == &*name.text);
        let overloads = function.flat_map(|function| function.signatures().iter().map(|text| (*text, function.doc())));
        let (signatures, docs): (Vec<_>, Vec<_>) = form.chain(builtin).chain(overloads).unzip();
        Some(Meaning { declaration: signatures.join("\n"), doc: docs.first()?, definition: None })
    }

    /// `names` are the callee's parameters.
    pub fn note_arguments(&mut self, call: &ast::Call, names: &[&str]) {
        for argument in &call.arguments {
            let name = match (&argument.name, &argument.value.kind) {
                (Some(label), _) => {
                    self.note(label, |checker| checker.parameter(call, &label.text));
                    label
                }
                (None, ExprKind::Name(name)) => {
                    self.offer_expressions(name);
                    name
                }
                _ => continue,
            };
            self.offer(name, |checker| {
                let is_free = |name: &&&str| {
                    call.arguments.iter().all(|own| own.name.as_ref().is_none_or(|own| *own.text != ***name))
                };
                let label = |name: &&str| {
                    let (detail, doc) =
                        checker.parameter(call, name).map(|it| (it.declaration, it.doc)).unwrap_or_default();
                    Completion { doc, ..completion(name, CompletionKind::Label, detail) }
                };
                let order = ORDER_ARGUMENTS.iter().map(|(name, _)| name).filter(|name| !names.contains(name));
                let order = order.filter(|_| checker.treatment_named(&call.name).is_some());
                names.iter().chain(order).filter(is_free).map(label).collect()
            });
        }
    }

    fn parameter(&self, call: &ast::Call, name: &str) -> Option<Meaning> {
        let order = ORDER_ARGUMENTS.iter().find(|(own, _)| *own == name);
        let order = order.map(|(_, doc)| Meaning { declaration: format!("{name}: [...]"), doc, definition: None });
        if let Some(place) = self.treatment_named(&call.name) {
            let signature = self.declarations.definitions[place.ok()?].signature.as_ref()?;
            let Some(own) = signature.parameters.iter().find(|own| &*own.name.text == name) else { return order };
            return Some(Meaning {
                declaration: format!("{name}: {}", own.ty),
                doc: "",
                definition: Some(own.name.span),
            });
        }
        let option = CommandOption::ALL.iter().map(|option| option.row()).find(|row| row.name == name);
        match option.filter(|_| matches!(&*call.name.text, "exec" | "sh" | "steps")) {
            Some(row) => {
                let declaration = format!("{name}: {}", row.kind.described().replace('`', ""));
                Some(Meaning { declaration, doc: row.doc, definition: None })
            }
            None => order.filter(|_| name == "beside").or_else(|| self.callee(&call.name)),
        }
    }

    pub fn offer_fields(&mut self, name: &ast::Name, whole: &Operand) {
        self.offer(name, |checker| {
            let types = [whole.ty(), whole.clone().first_part().ty()];
            let field = |name| {
                let ty = part_named(whole.clone(), name).map(|part| checker.type_text(&part));
                completion(name, CompletionKind::Field, ty.unwrap_or_default())
            };
            types.iter().flat_map(Ty::field_names).map(field).collect()
        });
    }

    pub fn note_type(&mut self, name: &ast::Name, ty: Option<&Ty>) {
        self.note(name, |checker| {
            let definition = checker.declarations.types.place_of(name, &checker.declarations.visibility)?;
            Some(Meaning {
                declaration: format!("type {} = {}", name.text, ty?),
                doc: "",
                definition: Some(definition),
            })
        });
        self.offer(name, |checker| {
            checker.type_names(name).chain(["Pool"]).map(|name| completion(name, CompletionKind::Type, "")).collect()
        });
    }
}
