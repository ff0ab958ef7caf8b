//! Rival loss recoveries and congestion controllers, chosen by the environment for measurement.

use std::sync::LazyLock;
use std::time::Duration;

#[derive(PartialEq, Eq)]
pub enum Recovery {
    /// A stream for each batch, and nothing more.
    Streams,
    /// A batch that fits one is also sent as a QUIC datagram, told apart by its stream's number.
    Datagram,
    /// The packets of a batch are sent twice.
    Packets,
}

pub struct Trial {
    pub recovery: Recovery,
    /// Between a packet and its repeat.
    pub gap: Duration,
    pub controller: String,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let var = |name| std::env::var(name).unwrap_or_default();
    Trial {
        recovery: match &*var("TRIAL_RECOVERY") {
            "streams" => Recovery::Streams,
            "datagram" => Recovery::Datagram,
            _ => Recovery::Packets,
        },
        gap: Duration::from_millis(var("TRIAL_GAP_MS").parse().unwrap_or(0)),
        controller: var("TRIAL_CONTROLLER"),
    }
});
