//! Draws a program, with each cut as a box.
//!
//! Treatments are drawn where they are called, and a recursive call as an arrow back to its treatment.

mod picture;

use offshoot_graph::Program;
pub use picture::{Cluster, Edge, Line, Part, Picture};

/// A Mermaid flowchart.
pub fn mermaid(program: &Program) -> String {
    let picture = Picture::of(program);
    let mut lines = vec!["flowchart TD".to_string()];
    mermaid_parts(&picture.parts, 1, &mut lines);
    for edge in &picture.edges {
        let arrow = match edge.line {
            Line::Stream => "==>",
            Line::Block => "-->",
            Line::Recursion => "-.->",
        };
        lines.push(format!("    n{} {arrow}|\"{}\"| n{}", edge.from, mermaid_text(&edge.label), edge.to));
    }
    lines.join("\n") + "\n"
}

fn mermaid_parts(parts: &[Part], level: usize, lines: &mut Vec<String>) {
    let indent = "    ".repeat(level);
    for part in parts {
        match part {
            Part::Step { id, label, .. } => lines.push(format!("{indent}n{id}(\"{}\")", mermaid_text(label))),
            Part::Cluster(Cluster { id, label, cut, parts, .. }) => {
                lines.push(format!("{indent}subgraph n{id}[\"{}\"]", mermaid_text(label)));
                mermaid_parts(parts, level + 1, lines);
                let style = if *cut { "stroke-width:3px" } else { "fill:none,stroke-dasharray:4" };
                lines.extend([format!("{indent}end"), format!("{indent}style n{id} {style}")]);
            }
        }
    }
}

/// Labels hold users' strings, which must not become markup.
fn mermaid_text(text: &str) -> String {
    let plain = |c: char| c.is_alphanumeric() || " ()[]{},.:/-_?".contains(c);
    text.chars().map(|c| if plain(c) { c.to_string() } else { format!("#{};", u32::from(c)) }).collect()
}

/// A Graphviz digraph.
pub fn dot(program: &Program) -> String {
    let picture = Picture::of(program);
    let mut lines = vec!["digraph program {".to_string(), "    node [shape=box, style=rounded]".to_string()];
    dot_parts(&picture.parts, 1, &mut lines);
    for edge in &picture.edges {
        let style = match edge.line {
            Line::Stream => "bold",
            Line::Block => "solid",
            Line::Recursion => "dashed",
        };
        lines.push(format!("    n{} -> n{} [label=\"{}\", style={style}]", edge.from, edge.to, dot_text(&edge.label)));
    }
    lines.join("\n") + "\n}\n"
}

fn dot_parts(parts: &[Part], level: usize, lines: &mut Vec<String>) {
    let indent = "    ".repeat(level);
    for part in parts {
        match part {
            Part::Step { id, label, .. } => lines.push(format!("{indent}n{id} [label=\"{}\"]", dot_text(label))),
            Part::Cluster(Cluster { id, label, cut, parts, .. }) => {
                let style = if *cut { "bold" } else { "dotted" };
                lines.push(format!("{indent}subgraph cluster_{id} {{"));
                lines.push(format!("{indent}    graph [label=\"{}\", style={style}]", dot_text(label)));
                dot_parts(parts, level + 1, lines);
                lines.push(format!("{indent}}}"));
            }
        }
    }
}

fn dot_text(text: &str) -> String {
    text.replace('\\', "\\\\").replace('"', "\\\"").replace('&', "&amp;")
}
