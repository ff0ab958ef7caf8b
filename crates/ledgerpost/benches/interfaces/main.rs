//! Times each interface against three real stores, with default settings. Linux only.
//!
//! `cargo bench -p ledgerpost -- [PART_OF_A_NAME]`

mod deliver;
mod load;
mod requests;

use std::time::{Duration, Instant};

use load::Load;
use requests::Ask;

const WARM_UP: Duration = Duration::from_secs(1);
const RUN: Duration = Duration::from_secs(3);

#[tokio::main(worker_threads = 6)]
async fn main() {
    println!(
        "{:<40}{:>12}{:>16}{:>10}{:>10}",
        "", "a second", "nodes' µs each", "most MB", "refused"
    );
    for size in [16, 256, 65_536] {
        let (name, publish) = (|what| format!("{what}, {size} B"), Ask::Publish(size));
        run(name("publish, binary"), async |load| load.binary(publish).await).await;
        run(name("publish, text"), async |load| load.text(size).await).await;
        run(name("publish, Rust client"), async |load| load.client(size).await).await;
        run(name("publish, HTTP"), async |load| load.http(publish, false).await).await;
        run(name("publish, HTTP with keys"), async |load| load.http(publish, true).await).await;
        run(name("publish, command line"), async |load| load.command(publish).await).await;
        run(name("deliver, 100 binary"), async |load| load.fan_out(size, 100, false).await).await;
        run(name("deliver, 100 event streams"), async |load| load.fan_out(size, 100, true).await)
            .await;
        let page = Ask::Page(size);
        run(name("page of 50, binary"), async |load| load.binary(page).await).await;
        run(name("page of 50, HTTP"), async |load| load.http(page, false).await).await;
        run(name("page of 50, command line"), async |load| load.command(page).await).await;
    }
    let crowd = async |load: &mut Load| load.fan_out(256, 9_000, false).await;
    run("deliver, 9,000 binary, 256 B".into(), crowd).await;
}

async fn run(name: String, start: impl AsyncFnOnce(&mut Load)) {
    if !std::env::args().skip(1).all(|part| part == "--bench" || name.contains(&part)) {
        return;
    }
    let mut load = Load::start().await;
    start(&mut load).await;
    tokio::time::sleep(WARM_UP).await;
    let cpu_s = |load: &Load| load.usage().map(|it| it.cpu_s).sum::<f64>();
    let (started, cpu_before, done_before) = (Instant::now(), cpu_s(&load), load.done.get());
    tokio::time::sleep(RUN).await;
    let done = (load.done.get() - done_before) as f64;
    let rate = done / started.elapsed().as_secs_f64();
    let each = 1e6 * (cpu_s(&load) - cpu_before) / done;
    let memory = load.usage().map(|it| it.peak_rss_mb).fold(0.0, f64::max);
    let refused = load.refused.get();
    match load.tasks.try_join_next() {
        None => println!("{name:<40}{rate:>12.0}{each:>16.2}{memory:>10.0}{refused:>10}"),
        Some(_) => println!("{name:<40}{:>12}", "failed"),
    }
    load.tasks.shutdown().await;
}
