//! The command line. Each subcommand lives in a module of its own.

fn main() {}
