//! The command line. Each subcommand lives in a module of its own.

/// Takes the place of the standard macro, which aborts the program if standard error is on a full disk.
macro_rules! eprintln {
    ($($argument:tt)*) => {
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)))
    };
}

mod allocator;
mod bench;
mod cluster;
mod completions;
mod demo;
mod fleet;
mod inspect;
mod large_pages;
mod operator;
mod resize;
mod run_node;
mod simulate;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// Fair-share peer-to-peer messaging.
#[derive(Parser)]
#[command(name = "ledgerpost", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs one node in the foreground.
    Node(run_node::Args),
    #[command(flatten)]
    Operator(operator::Command),
    /// Runs a workload, or random faults, on the real core in simulated time.
    Sim(simulate::Args),
    /// Looks at a stopped node's data.
    Inspect(inspect::Args),
    /// Starts a small local network, sends a greeting across it, and suggests what to try next.
    Demo(demo::Args),
    /// Runs a local network, or cuts and heals it.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Starts a network, drives it through the public API, checks every answer, and reports.
    Bench(bench::Args),
    /// Runs and checks one network over many machines.
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Prints a shell's completion script.
    Completions(completions::Args),
}

fn main() -> ExitCode {
    allocator::tune();
    let result = match Cli::parse().command {
        Command::Node(args) => run_node::run(args),
        Command::Operator(command) => operator::run(command),
        Command::Completions(args) => completions::run(args, Cli::command()),
        Command::Sim(args) => simulate::run(args),
        Command::Inspect(args) => inspect::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Cluster(command) => cluster::run(command),
        Command::Bench(args) => bench::run(args),
        Command::Fleet(command) => fleet::run(command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
