//! Prints what the ledger costs a request: `cargo run --release -p ledgerpost-ledger --example costs`.

use std::hint::black_box;
use std::sync::Arc;

use base::{Identity, Instant, NetworkId};
use ledger::{Admission, Config, Evidence, Ledger, Price};

const REQUESTS: u32 = 20_000_000;

fn main() {
    let [own, peer] = [1, 2].map(|byte| Arc::new(Identity::from_seed([byte; 32])));
    let config = Config { opening_limit: 1 << 40, ..Config::default() };
    let (now, price) = (Instant(0), Price::store(256));
    let mut ledger = Ledger::new(config, own, NetworkId([0; 32]), Vec::new(), now);
    let admission = Admission::Member { operator: peer.operator_id() };
    let account = ledger.open(now, peer.id(), admission, None).expect("the account is new");

    time("admit and earn", || {
        ledger.admit(now, black_box(account), black_box(price)).expect("the limit is far off");
        ledger.earn(now, black_box(account), black_box(price));
    });
    time("owe and observe", || {
        ledger.owe(now, black_box(account), black_box(price));
        ledger.observe(now, black_box(account), black_box(Evidence::Served));
    });
}

fn time(name: &str, mut request: impl FnMut()) {
    let start = std::time::Instant::now();
    (0..REQUESTS).for_each(|_| request());
    println!("{name}: {:?}", start.elapsed() / REQUESTS);
}
