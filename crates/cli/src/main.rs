#[global_allocator]
static ALLOCATOR: offshoot::Allocator = offshoot::Allocator;

fn main() -> std::process::ExitCode {
    offshoot::main_with(|_| {})
}
