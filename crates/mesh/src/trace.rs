#![allow(missing_docs)]
use std::cell::RefCell;
use std::collections::BTreeMap;
thread_local! { static C: RefCell<(u128, BTreeMap<String, u64>)> = RefCell::default(); }
pub fn ms() -> u128 { std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() }
static TRIAL: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());
pub fn on(name: &str) -> bool { TRIAL.split(',').any(|it| it == name) }
pub fn count(parts: &[&str]) {
    if !on("T") { return; }
    C.with_borrow_mut(|c| *c.1.entry(parts.join(".")).or_default() += 1);
}
pub fn line(f: impl FnOnce() -> String) { if on("T") { let s = format!("@L {} {}\n", ms(), f()); eprint!("{s}"); } }
pub fn tick() {
    C.with_borrow_mut(|c| {
        if ms() / 1000 != c.0 && !c.1.is_empty() {
            c.0 = ms() / 1000;
            let s = format!("@C {} {:?}\n", ms(), std::mem::take(&mut c.1));
            eprint!("{s}");
        }
    })
}
