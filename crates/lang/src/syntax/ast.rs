//! The tree of a parsed file.

use crate::diagnostics::Span;
use offshoot_graph::{BinaryOp, Value};
use std::rc::Rc;

#[derive(Clone, Debug)]
pub struct Name {
    pub text: Rc<str>,
    pub span: Span,
}

#[derive(Debug, Default)]
pub struct File {
    /// As in its spans.
    pub number: usize,
    pub uses: Vec<Name>,
    /// The numbers of the files that `uses` names, once they are loaded.
    pub used: Vec<usize>,
    pub types: Vec<TypeDefinition>,
    pub constants: Vec<Constant>,
    pub treatments: Vec<Treatment>,
    /// Definitions that could not be parsed. Using one is no further error.
    pub broken: Vec<Name>,
    /// Where the `<`, `>` and `-` that aren't binary operators start, which spacing depends on.
    pub tight: Vec<usize>,
}

#[derive(Debug)]
pub struct TypeDefinition {
    pub name: Name,
    pub ty: Type,
}

#[derive(Debug)]
pub struct Constant {
    pub name: Name,
    pub ty: Option<Type>,
    pub value: Expr,
}

#[derive(Debug)]
pub struct Treatment {
    pub signature: Signature,
    pub body: Block,
}

#[derive(Debug)]
pub struct Signature {
    pub name: Name,
    pub generics: Vec<Name>,
    pub parameters: Vec<Parameter>,
    pub result: Option<Type>,
}

#[derive(Debug)]
pub struct Parameter {
    pub name: Name,
    pub ty: Type,
    pub default: Option<Rc<Expr>>,
    pub repeats: bool,
}

#[derive(Debug)]
pub struct Type {
    pub kind: TypeKind,
    pub span: Span,
}

#[derive(Debug)]
pub enum TypeKind {
    Named(Name, Vec<Type>),
    Record(Vec<(Name, Type)>),
    Bundle(Vec<(Name, Type)>),
    Lambda(Vec<Type>, Box<Type>),
}

#[derive(Debug)]
pub struct Block {
    pub statements: Vec<Statement>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Statement {
    Let { name: Name, ty: Option<Type>, value: Expr },
    Expr(Expr),
}

#[derive(Debug)]
pub struct Expr {
    pub kind: ExprKind,
    pub span: Span,
}

#[derive(Debug)]
pub enum ExprKind {
    /// Stands for text with a syntax error, which has been reported.
    Broken,
    Literal(Value),
    Interpolate(Vec<Expr>),
    Name(Name),
    List(Vec<Expr>),
    Map(Vec<(Expr, Expr)>),
    Record(Vec<(Name, Expr)>),
    Bundle(Vec<(Name, Expr)>),
    Parenthesized(Box<Expr>),
    Block(Block),
    Field(Box<Expr>, Name),
    Index(Box<Expr>, Box<Expr>),
    Not(Box<Expr>),
    Negate(Box<Expr>),
    Binary(Operator, Box<Expr>, Box<Expr>),
    /// The condition, and then blocks, or another `if` after `else`.
    If(Box<Expr>, Box<Expr>, Option<Box<Expr>>),
    /// Always of a block.
    Try(Box<Expr>),
    Lambda(Vec<Name>, Box<Expr>),
    Call(Box<Call>),
    /// Flat, so that a long pipeline isn't a deep tree.
    Pipe(Box<Expr>, Vec<Expr>),
    /// Its place is a call or a name.
    On(Box<Expr>, Box<Expr>),
}

impl Expr {
    /// The expressions directly in it. A block has statements instead.
    pub fn operands(&self) -> Vec<&Self> {
        use ExprKind::*;
        match &self.kind {
            Broken | Literal(_) | Name(_) | Block(_) => Vec::new(),
            Interpolate(parts) | List(parts) => parts.iter().collect(),
            Map(entries) => entries.iter().flat_map(|(key, value)| [key, value]).collect(),
            Record(parts) | Bundle(parts) => parts.iter().map(|(_, part)| part).collect(),
            Parenthesized(one) | Field(one, _) | Not(one) | Negate(one) | Try(one) | Lambda(_, one) => vec![one],
            Index(left, right) | Binary(_, left, right) | On(left, right) => vec![left, right],
            If(condition, then, otherwise) => [&**condition, then].into_iter().chain(otherwise.as_deref()).collect(),
            Call(call) => call.arguments.iter().map(|argument| &argument.value).collect(),
            Pipe(head, stages) => [&**head].into_iter().chain(stages).collect(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Plain(BinaryOp),
    /// `optional ?? fallback`
    OrElse,
}

#[derive(Debug)]
pub struct Call {
    pub name: Name,
    pub types: Vec<Type>,
    pub arguments: Vec<Argument>,
    pub span: Span,
}

#[derive(Debug)]
pub struct Argument {
    pub name: Option<Name>,
    pub value: Expr,
}
