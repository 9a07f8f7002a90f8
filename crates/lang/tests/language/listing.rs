//! A program as text that a reader can check: `$0` is a variable, `w0` a wire and `g0` a graph.

use offshoot_graph::{Expr, Graph, NeedsExpr, Node, Op, Place, Program, View};

pub fn listing(program: &Program) -> String {
    let defaults =
        program.parameters.iter().filter_map(|p| Some(format!("{} = {}", p.name, expr(p.default.as_ref()?))));
    let graphs = program.graphs.iter().enumerate().flat_map(|(id, own)| graph(id, own));
    defaults.chain(graphs).collect::<Vec<_>>().join("\n")
}

fn joined<T>(items: impl IntoIterator<Item = T>, text: impl Fn(T) -> String) -> String {
    items.into_iter().map(text).collect::<Vec<_>>().join(", ")
}

fn part(prefix: &str, text: String) -> String {
    if text.is_empty() { text } else { format!("{prefix}{text}") }
}

fn wires(wires: &[u32]) -> String {
    joined(wires, |wire| format!("w{wire}"))
}

fn graph(id: usize, graph: &Graph) -> Vec<String> {
    let typed = |wire: u32| format!("w{wire}: {:?}", graph.wires[wire as usize]).replace('"', "");
    let head = format!("g{id}({}){}", joined(0..graph.inputs, typed), part(" -> ", wires(&graph.outputs)));
    let values = graph.values.iter().map(|value| format!("  value {}", expr(value)));
    let nodes =
        graph.nodes.iter().map(|own| format!("  {}{}", node(own), part(" -> ", joined(own.outputs.clone(), typed))));
    [head].into_iter().chain(values).chain(nodes).collect()
}

fn node(node: &Node) -> String {
    let op = match &node.op {
        Op::Value => "value".into(),
        Op::Builtin { name, lambdas } => format!("{name}{}", part(" => ", joined(lambdas, expr))),
        Op::Scope { body, place: Place::Engine(own) } => format!("g{body} on engine({})", needs(own)),
        Op::Scope { body, place: Place::Pool { needs: own, size, slots, named, .. } } => {
            let name = part(" ", joined(named, expr));
            format!("g{body} on pool{name}({} x {}{})", expr(size), expr(slots), part(", ", needs(own)))
        }
        Op::Scope { body, .. } => format!("g{body}"),
        Op::If { condition, then, otherwise } => format!("if {} g{then} else g{otherwise}", expr(condition)),
        Op::Each { body, width, stop_early, is_linked, .. } => {
            let kind = stop_early.map_or(if *is_linked { " linked" } else { "" }, |_| " stop_early");
            format!("each g{body} width {}{kind}", expr(width))
        }
        Op::Command(c) => {
            let settings = c.options.iter().map(|(option, value)| match (option.row().name, expr(value)) {
                (name, value) if value == "true" => name.to_string(),
                (name, value) => format!("{name}={value}"),
            });
            let settings = settings.chain(c.step_settings.iter().map(|own| format!("steps={}", expr(own))));
            format!(
                "command {}{}{}",
                if c.scripts.is_empty() { "" } else { "script " },
                expr(&c.argv),
                part(" ", joined(settings, |text| text))
            )
        }
    };
    let (blocks, inputs) = (part("; waits ", wires(&node.blocks)), part("; reads ", wires(&node.inputs)));
    format!("{:?}: {op}{}{blocks}{inputs}", node.label, part("; args ", joined(&node.args, expr)))
}

fn needs(n: &NeedsExpr) -> String {
    let names = ["tags", "os", "cpus", "memory", "disk", "gpus", "image", "arch"];
    let given = names.into_iter().zip([&n.tags, &n.os, &n.cpus, &n.memory, &n.disk, &n.gpus, &n.image, &n.arch]);
    joined(given.filter_map(|(name, value)| Some(format!("{name}={}", expr(value.as_ref()?)))), |text| text)
}

fn expr(whole: &Expr) -> String {
    match whole {
        Expr::Const(value) => View::from(value).to_string(),
        Expr::Var(index) => format!("${index}"),
        Expr::List(items) => format!("[{}]", joined(items, expr)),
        Expr::Record(fields) => format!("{{{}}}", joined(fields, expr)),
        Expr::Field(record, place) => format!("{}.{place}", expr(record)),
        Expr::Index(list, index) => format!("{}[{}]", expr(list), expr(index)),
        Expr::Interpolate(parts) => format!("Text({})", joined(parts, expr)),
        Expr::Not(operand) => format!("!{}", expr(operand)),
        Expr::Negate(operand) => format!("-{}", expr(operand)),
        Expr::Binary(op, a, b) => format!("{op:?}({}, {})", expr(a), expr(b)),
        Expr::If(condition, a, b) => format!("If({}, {}, {})", expr(condition), expr(a), expr(b)),
        Expr::Call(function, args) => format!("{}({})", function.name(), joined(args, expr)),
    }
}
