//! The names of treatments and types, and what their signatures mean.

use super::types::Ty;
use super::visibility::{Reach, Table, Visibility};
use super::{Checker, Context, all};
use crate::diagnostics::{Diagnostic, Span, suggest};
use crate::limits::NESTING_MAX;
use crate::syntax::{ast, parse_signature};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

const PLAIN_TYPES: [(&str, Ty); 8] = [
    ("Bool", Ty::Bool),
    ("Int", Ty::Int),
    ("Float", Ty::Float),
    ("Byte", Ty::Byte),
    ("String", Ty::String),
    ("Duration", Ty::Duration),
    ("Secret", Ty::Secret),
    ("File", Ty::File),
];
/// With how many type arguments each takes.
const GENERIC_TYPES: [(&str, usize); 5] = [("List", 1), ("Option", 1), ("Stream", 1), ("Block", 1), ("Map", 2)];

#[derive(Debug)]
pub struct Signature {
    pub generics: Vec<Rc<str>>,
    pub parameters: Vec<Parameter>,
    pub result: Ty,
}

#[derive(Debug)]
pub struct Parameter {
    pub name: ast::Name,
    pub ty: Ty,
    pub default: Option<Rc<ast::Expr>>,
    pub repeats: bool,
}

pub struct Definition<'a> {
    pub syntax: &'a ast::Treatment,
    /// `None` if it has an error.
    pub signature: Option<Rc<Signature>>,
}

#[derive(Clone)]
enum NamedType<'a> {
    Unresolved(&'a ast::Type),
    Resolving,
    Resolved(Option<Ty>),
}

#[derive(Default)]
pub struct Declarations<'a> {
    pub definitions: Vec<Definition<'a>>,
    /// Places in `definitions`.
    pub treatments: Table<'a, usize>,
    pub visibility: Visibility,
    /// The number of the file that holds `main`.
    pub main_file: usize,
    /// Names whose definitions could not be parsed.
    pub broken: HashSet<&'a str>,
    /// Places in `named_types`.
    pub types: Table<'a, usize>,
    named_types: Vec<NamedType<'a>>,
    /// Those of built-ins and functions, by their text.
    signatures: HashMap<&'static str, Option<Rc<Signature>>>,
}

impl<'a> Checker<'a> {
    pub fn declare(&mut self, files: &'a [ast::File]) {
        self.declarations.visibility = Visibility::new(files);
        self.declarations.main_file = files.last().map_or(0, |file| file.number);
        self.declarations.broken.extend(files.iter().flat_map(|file| &file.broken).map(|name| &*name.text));
        let types = || files.iter().flat_map(|file| &file.types);
        types().for_each(|definition| self.declare_type(definition));
        types().for_each(|definition| _ = self.named_type(&definition.name));
        for (index, file) in files.iter().enumerate() {
            // A file that is used may be a program too.
            let wanted = |syntax: &&ast::Treatment| index + 1 == files.len() || &*syntax.signature.name.text != "main";
            file.treatments.iter().filter(wanted).for_each(|syntax| self.declare_treatment(syntax));
        }
    }

    fn declare_type(&mut self, ast::TypeDefinition { name, ty }: &'a ast::TypeDefinition) {
        if built_in_types().any(|known| known == &*name.text) {
            self.report(Diagnostic::at(name.span, format!("`{}` is a built-in type", name.text)));
        } else if let Err(error) = self.declarations.types.define(name, self.declarations.named_types.len()) {
            self.report(*error);
        } else {
            self.declarations.named_types.push(NamedType::Unresolved(ty));
        }
    }

    fn declare_treatment(&mut self, syntax: &'a ast::Treatment) {
        let place = self.declarations.definitions.len();
        if let Err(error) = self.declarations.treatments.define(&syntax.signature.name, place) {
            return self.report(*error);
        }
        let signature =
            self.signature(&syntax.signature).filter(|resolved| self.allowed_in_treatment(syntax, resolved));
        self.declarations.definitions.push(Definition { syntax, signature });
        self.note_callee(&syntax.signature.name);
    }

    /// A treatment of the file that holds `main`.
    pub fn entry_point(&self, name: &str) -> Option<usize> {
        self.declarations.treatments.own(name, self.declarations.main_file)
    }

    fn allowed_in_treatment(&mut self, syntax: &ast::Treatment, signature: &Signature) -> bool {
        let is_lambda = |ty: &Ty| matches!(ty, Ty::Lambda(..));
        let parameters = signature.parameters.iter().filter_map(|parameter| {
            let problem = if parameter.repeats {
                "only a built-in's parameter can repeat: take a `List`"
            } else if parameter.ty.contains(is_lambda) {
                "only a built-in can take a lambda"
            } else if parameter.default.is_some() && !parameter.ty.is_value() {
                "only a value can have a default"
            } else {
                return None;
            };
            Some(Diagnostic::at(parameter.name.span, problem))
        });
        let unsendable = signature.result.contains(is_lambda) || signature.result.contains(Ty::is_stream_list);
        let result = syntax.signature.result.iter().filter(|_| unsendable).map(|result| {
            Diagnostic::at(result.span, "a treatment can't give a lambda or a list of streams")
                .help("give a bundle, such as `(a: Stream<Byte>, b: Stream<Byte>)`")
        });
        parameters.chain(result).map(|error| self.report(error)).count() == 0
    }

    fn signature(&mut self, syntax: &ast::Signature) -> Option<Rc<Signature>> {
        let generics: Vec<_> = syntax.generics.iter().map(|name| name.text.clone()).collect();
        let variables =
            generics.iter().enumerate().map(|(index, name)| (name.clone(), Ty::Variable(index, name.clone())));
        let outer = std::mem::replace(&mut self.generics, variables.collect());
        let parameters = all(syntax.parameters.iter().map(|ast::Parameter { name, ty, default, repeats }| {
            Some(Parameter { name: name.clone(), ty: self.resolve(ty)?, default: default.clone(), repeats: *repeats })
        }));
        let result = syntax.result.as_ref().map_or(Some(Ty::Nothing), |ty| self.resolve(ty));
        self.generics = outer;
        Some(Signature { generics, parameters: parameters?, result: result? }.into())
    }

    /// Reads the signature of a built-in or a function, the first time that it is called.
    pub fn built_in_signature(&mut self, text: &'static str) -> Option<Rc<Signature>> {
        if let Some(known) = self.declarations.signatures.get(text) {
            return known.clone();
        }
        let syntax = parse_signature(text, self.diagnostics);
        let signature = self.within(Context::default(), |checker| checker.signature(&syntax?));
        self.declarations.signatures.insert(text, signature.clone());
        signature
    }

    pub fn resolve(&mut self, syntax: &ast::Type) -> Option<Ty> {
        let mut fields = |fields: &[(ast::Name, ast::Type)]| {
            all(fields.iter().map(|(name, ty)| Some((name.text.clone(), self.resolve_part(ty)?))))
        };
        let ty = match &syntax.kind {
            ast::TypeKind::Record(syntax) => Ty::record(fields(syntax)?),
            ast::TypeKind::Bundle(syntax) => Ty::Bundle(fields(syntax)?.into()),
            ast::TypeKind::Named(name, arguments) => self.applied_type(name, arguments, syntax.span)?,
            ast::TypeKind::Lambda(parameters, result) => {
                let parameters = all(parameters.iter().map(|ty| self.resolve_part(ty)));
                Ty::Lambda(parameters?.into(), self.resolve_part(result)?.into())
            }
        };
        self.bound(&ty, syntax.span)?;
        self.well_formed(&ty, syntax.span)?;
        Some(ty)
    }

    fn resolve_part(&mut self, syntax: &ast::Type) -> Option<Ty> {
        if self.context.depth > 2 * NESTING_MAX {
            return self.fail(Diagnostic::at(syntax.span, "too many types are defined in terms of one another here"));
        }
        self.within(Context { depth: self.context.depth + 1, ..self.context }, |checker| checker.resolve(syntax))
    }

    pub fn well_formed(&mut self, ty: &Ty, span: Span) -> Option<()> {
        if ty.is_well_formed() {
            return Some(());
        }
        let help = match ty.contains(|part| *part == Ty::File) {
            true => "a file's body is never held in memory, so only a stream can carry a `File`",
            false if ty.contains(|part| *part == Ty::Pool) => super::pools::USES,
            false => "streams, lists and records hold values; several connections form a bundle, `(a: ..., b: ...)`",
        };
        self.fail(Diagnostic::at(span, format!("there is no such type as `{ty}`")).help(help))
    }

    fn applied_type(&mut self, name: &ast::Name, arguments: &[ast::Type], span: Span) -> Option<Ty> {
        let wanted = GENERIC_TYPES.iter().find(|(known, _)| *known == &*name.text).map_or(0, |(_, count)| *count);
        let plain = if wanted == 0 { Some(self.named_type(name)?) } else { None };
        if arguments.len() != wanted {
            return self.fail(Diagnostic::at(span, wrong_type_count(&name.text, wanted, arguments.len())));
        }
        let arguments = all(arguments.iter().map(|ty| self.resolve_part(ty).map(Rc::new)))?;
        match (&*name.text, arguments.as_slice()) {
            ("List", [item]) => Some(Ty::List(item.clone())),
            ("Option", [item]) => Some(Ty::Option(item.clone())),
            ("Stream", [item]) => Some(Ty::Stream(item.clone())),
            ("Map", [key, value]) => Some(Ty::Map(key.clone(), value.clone())),
            ("Block", [item]) if item.is_value() => Some((**item).clone()),
            ("Block", [item]) => {
                self.fail(Diagnostic::at(span, format!("a block carries a value, which `{item}` is not")))
            }
            _ => plain,
        }
    }

    fn named_type(&mut self, name: &ast::Name) -> Option<Ty> {
        let ty = self.find_type(name);
        self.note_type(name, ty.as_ref());
        ty
    }

    fn find_type(&mut self, name: &ast::Name) -> Option<Ty> {
        let generic = self.generics.iter().find(|(known, _)| *known == name.text).map(|(_, ty)| ty.clone());
        let plain = || PLAIN_TYPES.into_iter().find(|(known, _)| *known == &*name.text).map(|(_, ty)| ty);
        if let Some(ty) = generic.or_else(plain) {
            return Some(ty);
        }
        let place = match self.declarations.types.find(name, Reach::Indirect, &self.declarations.visibility) {
            Some(found) => found.map_err(|error| self.report(*error)).ok()?,
            // A program's own type of this name comes first.
            None if &*name.text == "Pool" => return Some(Ty::Pool),
            None => return self.unknown_type(name),
        };
        let state = &mut self.declarations.named_types[place];
        let ty = match std::mem::replace(state, NamedType::Resolving) {
            NamedType::Resolved(ty) => ty,
            NamedType::Unresolved(syntax) => self.resolve_part(syntax),
            NamedType::Resolving => {
                self.fail(Diagnostic::at(name.span, format!("the type `{}` contains itself", name.text)))
            }
        };
        self.declarations.named_types[place] = NamedType::Resolved(ty.clone());
        ty
    }

    /// Those that can stand where `name` does.
    pub fn type_names(&self, name: &ast::Name) -> impl Iterator<Item = &str> {
        let own = self.declarations.types.names_in(name.span.file, &self.declarations.visibility);
        built_in_types().chain(own.map(|name| -> &str { name })).chain(self.generics.iter().map(|(name, _)| &**name))
    }

    fn unknown_type(&mut self, name: &ast::Name) -> Option<Ty> {
        if self.declarations.broken.contains(&*name.text) || self.diagnostics.is_full() {
            return None;
        }
        let help = suggest(&name.text, self.type_names(name));
        self.fail(Diagnostic::at(name.span, format!("unknown type `{}`", name.text)).maybe_help(help))
    }
}

fn built_in_types<'n>() -> impl Iterator<Item = &'n str> {
    PLAIN_TYPES.into_iter().map(|(name, _)| name).chain(GENERIC_TYPES.map(|(name, _)| name))
}

pub fn wrong_type_count(name: &str, wanted: usize, found: usize) -> String {
    format!("`{name}` takes {wanted} type argument{}, not {found}", if wanted == 1 { "" } else { "s" })
}
