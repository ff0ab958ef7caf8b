//! Times each interface against real stores, with default settings. Linux only.
//!
//! `cargo bench -p ledgerpost -- [PART_OF_A_NAME]`

mod deliver;
mod irc;
mod load;
mod requests;

use std::time::{Duration, Instant};

use deliver::Way;
use load::{Load, Network};
use requests::Ask;

const WARM_UP: Duration = Duration::from_secs(1);
const RUN: Duration = Duration::from_secs(3);
/// A page of 50 such payloads still fits in one WebSocket message.
const LARGE: usize = 16_384;

#[tokio::main(worker_threads = 6)]
async fn main() {
    println!(
        "{:<40}{:>12}{:>16}{:>10}{:>10}",
        "", "a second", "nodes' µs each", "most MB", "refused"
    );
    for size in [16, 256, LARGE] {
        let (name, publish) = (|what| format!("{what}, {size} B"), Ask::Publish(size));
        run(name("publish, binary"), async |load| load.binary(publish).await).await;
        run(name("publish, text"), async |load| load.text(publish).await).await;
        run(name("publish, Rust client"), async |load| load.client(size).await).await;
        run(name("publish, HTTP"), async |load| load.http(publish, false).await).await;
        run(name("publish, HTTP with keys"), async |load| load.http(publish, true).await).await;
        run(name("publish, command line"), async |load| load.command(publish).await).await;
        for (what, way) in [
            ("deliver, 100 binary", Way::Binary),
            ("deliver, 100 text", Way::Text),
            ("deliver, 100 event streams", Way::Events),
        ] {
            run(name(what), async |load| load.fan_out(size, 100, way).await).await;
        }
        let page = Ask::Page(size);
        run(name("page of 50, binary"), async |load| load.binary(page).await).await;
        run(name("page of 50, text"), async |load| load.text(page).await).await;
        run(name("page of 50, HTTP"), async |load| load.http(page, false).await).await;
        run(name("page of 50, updates"), async |load| load.updates(page).await).await;
        run(name("page of 50, command line"), async |load| load.command(page).await).await;
        if size <= irc::LONGEST {
            run(name("publish, IRC"), async |load| load.irc(publish).await).await;
            run(name("deliver, 100 IRC"), async |load| load.fan_out(size, 100, Way::Irc).await)
                .await;
            run(name("page of 50, IRC"), async |load| load.irc(page).await).await;
        }
    }
    let crowd = async |load: &mut Load| load.fan_out(256, 8_000, Way::Binary).await;
    run("deliver, 8,000 binary, 256 B".into(), crowd).await;
    for (network, label) in [(Network::Far, "40 ms"), (Network::Chapters, "40 ms, chapters")] {
        for size in [256, LARGE] {
            let (name, page) = (|what| format!("{what}, {label}, {size} B"), Ask::HotPage(size));
            run_on(network, name("hot page"), async |load| load.binary(page).await).await;
            let deliver = async |load: &mut Load| load.fan_out(size, 100, Way::Binary).await;
            run_on(network, name("deliver"), deliver).await;
        }
    }
}

async fn run(name: String, start: impl AsyncFnOnce(&mut Load)) {
    run_on(Network::Loopback, name, start).await;
}

async fn run_on(network: Network, name: String, start: impl AsyncFnOnce(&mut Load)) {
    if !std::env::args().skip(1).all(|part| part == "--bench" || name.contains(&part)) {
        return;
    }
    let mut load = Load::start(network).await;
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
    let lacks_chapters = network == Network::Chapters && !load.has_chapters().await;
    match load.tasks.try_join_next() {
        None if lacks_chapters => println!("{name:<40}{:>12}", "no chapter"),
        None => println!("{name:<40}{rate:>12.0}{each:>16.2}{memory:>10.0}{refused:>10}"),
        Some(_) => println!("{name:<40}{:>12}", "failed"),
    }
    load.tasks.shutdown().await;
}
