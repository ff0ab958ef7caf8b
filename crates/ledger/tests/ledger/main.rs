//! Whole ledgers, joined by simulated links and disks.

mod allowances;
mod cheats;
mod checkpoints;
mod estimates;
mod honest;
mod net;
mod overload;
