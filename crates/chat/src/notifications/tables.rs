//! What notifications keep on disk. What users have chosen is in the users' log. How far they have been
//! told is with the timeline, whose numbers it names, and is lost with that.

use std::collections::BTreeMap;

use client::notifications::SubscriptionId;
use rooms::{AccountId, Level, Position, RoomId};

use super::Subscription;
use super::choice::Progress;
use crate::tables::Table;

/// In the registry. Only releases before 0.5.0 wrote these two.
pub const SUBSCRIPTIONS: Table<SubscriptionId, Subscription> = Table::new("subscriptions");
pub const VAPID_KEY: Table<(), Vec<u8>> = Table::new("vapid_key");
/// Only 0.3.0 wrote this. A level is part of its account.
pub const LEVELS: Table<AccountId, BTreeMap<RoomId, Level>> = Table::new("levels");
/// In the timeline.
pub const PROGRESS: Table<SubscriptionId, Progress> = Table::new("notified");
pub const FLOORS: Table<AccountId, BTreeMap<RoomId, Position>> = Table::new("floors");
