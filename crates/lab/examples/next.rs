//! `ferry-lab` under another name, so that the build with the feature `next-format` does not replace the ordinary one.

#[path = "../src/main.rs"]
mod lab;

fn main() -> std::process::ExitCode {
    lab::main()
}
