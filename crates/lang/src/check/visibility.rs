//! Which of a program's definitions a name in one of its files stands for.

use crate::diagnostics::{Diagnostic, Span};
use crate::syntax::ast;
use std::collections::HashMap;

/// How a file comes to see another's names. A nearer name hides those further off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Own,
    Used,
    /// Through a file that it uses. These don't hide built-ins.
    Indirect,
}

#[derive(Default)]
pub struct Visibility {
    /// By the number of the file that looks, and then of the one that it sees.
    reach: HashMap<usize, HashMap<usize, Reach>>,
}

/// Definitions of one kind: for each name, where it is defined and what as.
pub struct Table<'a, T>(HashMap<&'a str, Vec<(Span, T)>>);

impl Visibility {
    /// A file sees through those that it uses and that come before it in `files`.
    pub fn new(files: &[ast::File]) -> Self {
        let mut reach: HashMap<usize, HashMap<usize, Reach>> = HashMap::new();
        for file in files {
            let further = file
                .used
                .iter()
                .filter_map(|used| reach.get(used))
                .flat_map(HashMap::keys)
                .map(|&far| (far, Reach::Indirect));
            let mut seen: HashMap<_, _> = further.chain(file.used.iter().map(|&used| (used, Reach::Used))).collect();
            seen.insert(file.number, Reach::Own);
            reach.insert(file.number, seen);
        }
        Self { reach }
    }

    fn of(&self, name: &str, defined: Span, from: usize) -> Option<Reach> {
        let reach = *self.reach.get(&from)?.get(&defined.file)?;
        // A file that is used may be a program too.
        (reach == Reach::Own || name != "finally").then_some(reach)
    }
}

impl<T> Default for Table<'_, T> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<'a, T: Copy> Table<'a, T> {
    pub fn define(&mut self, name: &'a ast::Name, meaning: T) -> Result<(), Box<Diagnostic>> {
        let known = self.0.entry(&name.text).or_default();
        if let Some((first, _)) = known.iter().find(|(span, _)| span.file == name.span.file) {
            let error = Diagnostic::at(name.span, format!("`{}` is defined twice", name.text));
            return Err(error.related(*first, "first here").into());
        }
        known.push((name.span, meaning));
        Ok(())
    }

    /// What `file` itself defines by this name.
    pub fn own(&self, name: &str, file: usize) -> Option<T> {
        self.0.get(name)?.iter().find(|(span, _)| span.file == file).map(|(_, meaning)| *meaning)
    }

    /// The nearest definition, up to `furthest`. It is an error if two are as near.
    pub fn find(&self, name: &ast::Name, furthest: Reach, sees: &Visibility) -> Option<Result<T, Box<Diagnostic>>> {
        let reach = |span: &Span| sees.of(&name.text, *span, name.span.file).filter(|reach| *reach <= furthest);
        let known = self.0.get(&*name.text)?;
        let nearest = known.iter().filter_map(|(span, _)| reach(span)).min()?;
        let mut found = known.iter().filter(|(span, _)| reach(span) == Some(nearest));
        let (_, meaning) = found.next()?;
        Some(found.next().map_or(Ok(*meaning), |(other, _)| {
            let error = Diagnostic::at(name.span, format!("two of the files that are used define `{}`", name.text));
            Err(error.related(*other, "one is here").help("rename one of them").into())
        }))
    }

    /// Where the nearest definition is.
    pub fn place_of(&self, name: &ast::Name, sees: &Visibility) -> Option<Span> {
        let known = self.0.get(&*name.text)?.iter();
        known.filter_map(|(span, _)| Some((sees.of(&name.text, *span, name.span.file)?, *span))).min().map(|it| it.1)
    }

    pub fn names_in(&self, file: usize, sees: &Visibility) -> impl Iterator<Item = &'a str> {
        let is_seen =
            move |name, known: &[(Span, T)]| known.iter().any(|(span, _)| sees.of(name, *span, file).is_some());
        self.0.iter().filter(move |(name, known)| is_seen(**name, known)).map(|(name, _)| *name)
    }
}
