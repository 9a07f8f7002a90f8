//! Writes the reference page from the built-ins and functions themselves.

use offshoot_graph::Function;
use offshoot_treatment::Registry;

const INTRODUCTION: &str = "\
# Built-ins and functions

This page is generated from the code. [Built-in treatments](#built-in-treatments) work on connections, and
[functions](#functions) work on values. Parameters with `=` are optional. `each`, `exec` and `sh` belong to the
language, and aren't listed here.

A treatment over `Stream<T>` also takes a `Stream<Byte>`, whose items are its bytes, and a `Stream<File>`. A lambda sees
a file's `path`, `size`, `kind`, `mode`, `executable` and a link's `target`, but not its `data`: use `each` for that.
Only `collect`, `first` and `to_json` take no stream of files. See [Files](files.md#files-as-a-collection).

Every sink also takes `after: [blocks]`, as a command does. Its output is staged at once, and appears only when these
have arrived. If one fails, it never does.

One value, such as a line or a collected list, may take only a share of the engine's memory limit. A larger one ends the
run as `over_limit`. Arithmetic that overflows or divides by zero fails the run. What sorting and `tar` keep on disk
doesn't count against `--spool`. If it fills the disk, the run ends as `over_limit`.

## Built-in treatments

";

/// The text of `docs/builtins.md`.
pub fn reference_page(registry: &Registry) -> String {
    let public = || registry.iter().filter(|builtin| !builtin.is_hidden());
    let links: Vec<_> = public().map(|builtin| format!("[`{0}`](#{0})", builtin.name())).collect();
    let mut page = format!("{INTRODUCTION}{}\n", links.join(",\n"));
    for builtin in public() {
        page += &format!("\n### {}\n\n```text\n{}\n```\n\n{}\n", builtin.name(), builtin.signature, builtin.doc.trim());
    }
    page += "\n## Functions\n\n| Function | Result |\n|---|---|\n";
    for function in Function::ALL {
        page += &format!("| `{}` | {} |\n", function.signatures().join("`<br>`"), function.doc());
    }
    page
}
