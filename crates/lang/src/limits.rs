//! What a program may not exceed. Each limit keeps time, memory or stack bounded on any input.

/// Of all of a program's files together.
pub const SOURCE_BYTES_MAX: usize = 2 << 20;
pub const FILES_MAX: usize = 256;
/// Brackets, blocks and operators inside one another. The compiler and the evaluator both recurse this deep.
pub const NESTING_MAX: usize = 100;
/// Parameters of a treatment, arguments of a call, or fields of a record or bundle. They are searched one by one.
pub const FIELDS_MAX: usize = 256;
/// Parts of one type, with its names written out. Types that double at each step reach it at once.
pub const TYPE_PARTS_MAX: usize = 1_000;
pub const TYPE_NESTING_MAX: usize = 32;
/// Parts of one expression, once the `let`s of a lambda or an `if` are written out in it.
pub const EXPRESSION_PARTS_MAX: usize = 100_000;
/// Copies of generic treatments, one for each set of type arguments.
pub const INSTANCES_MAX: usize = 1_000;
/// Expressions checked, counting each copy of a generic treatment.
pub const WORK_MAX: usize = 1_000_000;
/// Later errors are mostly echoes of the first.
pub const ERRORS_MAX: usize = 50;
/// Of a constant, and of each value on the way to it.
pub const CONSTANT_BYTES_MAX: usize = 1 << 20;
