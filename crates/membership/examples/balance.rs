//! Prints how evenly 6,000 stores share the ring, and what their directory costs to build.

use std::time::Instant;

use base::{COPIES, GROUP, codec};
use membership::mint::{self, Mint};
use membership::{Directory, Store};

const STORES: usize = 6000;

fn main() {
    println!("The fullest store against the mean, and groups whose homes share one founder.");
    println!("founders  blind  as home  as keeper  one founder  (worst of 3 seeds)");
    for (founders, blind) in
        [(1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (6, 0), (8, 0), (20, 0), (3, STORES)]
    {
        let directories: Vec<_> = (0..3).map(|seed| build(seed, founders, blind)).collect();
        let worst =
            |measure: fn(&Directory) -> f64| directories.iter().map(measure).fold(0.0, f64::max);
        let (homes, keepers) = (worst(|d| fullest(d, COPIES)), worst(|d| fullest(d, GROUP)));
        let percent = 100.0 * worst(under_one_founder);
        println!("{founders:8}  {blind:5}  {homes:7.2}  {keepers:9.2}  {percent:10.1}%");
    }
    let start = Instant::now();
    let directory = build(0, 3, 0);
    println!("provision: {:?}, {} B", start.elapsed(), codec::encoded_len(&directory));
}

/// The last `blind` stores join knowing of no other store, as in a cold start.
fn build(seed: u64, founders: usize, blind: usize) -> Directory {
    let mut mint = Mint::new("balance", seed, founders);
    let charter = mint.charter().clone();
    let keys: Vec<_> = (0..STORES).map(|n| mint::identity(seed, "node", n)).collect();
    let mut stores =
        keys.iter().map(|key| (key, mint.credential(&key.id()), ([127, 0, 0, 1], 7400).into()));
    let mut records: Vec<_> =
        mint::provision(&charter, stores.by_ref().take(STORES - blind)).records().collect();
    for store in stores {
        records.extend(mint::provision(&charter, [store]).records());
    }
    Directory::with(records)
}

/// The largest share of the ring that a store holds as one of the first `copies` keepers.
fn fullest(directory: &Directory, copies: usize) -> f64 {
    let share = |store: &Store| {
        let groups = directory.groups_of(&store.id);
        let held = groups.filter(|group| group.keepers[..copies].contains(&store.id));
        held.map(|group| group.span.last.wrapping_sub(group.span.first) as f64).sum::<f64>()
    };
    let mean = u64::MAX as f64 * copies as f64 / directory.len() as f64;
    directory.stores().map(share).fold(0.0, f64::max) / mean
}

fn under_one_founder(directory: &Directory) -> f64 {
    let founder = |id| directory.ever_listed(id).map(|store| store.founder);
    let alike = directory.groups().iter().filter(|group| {
        group.keepers[..COPIES].iter().all(|home| founder(home) == founder(&group.keepers[0]))
    });
    alike.count() as f64 / directory.groups().len() as f64
}
