//! Wakes a user's connections when one of them has moved a channel's read mark.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::watch;

/// It carries nothing: each connection looks its own marks up.
pub type Signal = Arc<watch::Sender<()>>;

/// By the user's name.
#[derive(Default)]
pub struct Marks(Mutex<BTreeMap<String, Weak<watch::Sender<()>>>>);

impl Marks {
    pub fn of(&self, user: &str) -> Signal {
        let mut all = self.0.lock();
        all.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            if all.len().is_power_of_two() {
                all.retain(|_, it| it.strong_count() > 0);
            }
            let signal = Signal::default();
            all.insert(user.into(), Arc::downgrade(&signal));
            signal
        })
    }
}
