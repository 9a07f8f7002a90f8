//! Takes the upgrade steps for a program that the first release recorded, since its author no longer can.
//!
//! None of them adds or moves a step, so the run's marks still fit. What would is left to [`Edition`].

use crate::Edition;
use crate::diagnostics::Span;
use crate::syntax::ast;
use offshoot_graph::{CommandOption, Expr, Op, Program, Value};

/// Its files shared all their names. So each now uses every other, and `finally` is the program's wherever it stands.
pub fn upgrade_files(edition: Edition, files: &mut [ast::File]) {
    let numbers = Vec::from_iter(files.iter().map(|file| file.number));
    let (Edition::Second, Some(&main)) = (edition, numbers.last()) else { return };
    for file in files {
        file.used.clone_from(&numbers);
        let names = file.treatments.iter_mut().map(|treatment| &mut treatment.signature.name);
        for name in names.filter(|name| &*name.text == "finally" && name.span.file != main) {
            name.span = Span { file: main, ..Span::default() };
        }
    }
}

/// Its globs could match nothing, which now takes `keep_optional` or `optional: true`.
pub fn upgrade_program(edition: Edition, program: &mut Program) {
    const OPTIONAL_PLACE: usize = 2;
    let Edition::Second = edition else { return };
    for node in program.graphs.iter_mut().flat_map(|graph| &mut graph.nodes) {
        match &mut node.op {
            Op::Command(command) => {
                let globs = command.options.remove(&CommandOption::Keep);
                command.options.extend(globs.map(|globs| (CommandOption::KeepOptional, globs)));
            }
            Op::Builtin { name, .. } if name == "read_files" || name == "_missing_read_files" => {
                node.args[OPTIONAL_PLACE] = Expr::Const(Value::Bool(true));
            }
            _ => {}
        }
    }
}
