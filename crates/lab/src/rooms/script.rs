//! Who is in which room, and what they do when.

use std::time::Duration;

use checker::plan::random::{Weighted, gap};
use fastrand::Rng;

use super::{Rooms, Workload};

const WORDS: u32 = 50_000;
const TEXT_BYTES: usize = 120;

pub struct Room {
    /// The most talkative first.
    pub members: Vec<u32>,
    pub is_private: bool,
}

pub struct Act {
    /// From the start of the traffic.
    pub at: Duration,
    pub room: u32,
    pub user: u32,
    pub deed: Deed,
}

/// A reply, a reaction and a read mark are for the last message that their user has had in the room.
pub enum Deed {
    /// Its text begins with the number of its act.
    Say {
        text: String,
        mentions: Option<u32>,
        is_reply: bool,
    },
    React,
    MarkRead,
}

pub fn user_name(user: u32) -> String {
    format!("u{user}")
}

/// The busiest first. The same workload has the same rooms.
pub fn rooms(Workload { seed, rooms, .. }: &Workload) -> Vec<Room> {
    let mut rng = Rng::with_seed(*seed);
    let (mut users, mut all) = (Vec::from_iter(0..rooms.users + rooms.other_users), Vec::new());
    for _ in 0..rooms.rooms_a_user {
        rng.shuffle(&mut users);
        let room = |it: &[u32]| Room { members: it.into(), is_private: rng.f64() < rooms.private };
        all.extend(users.chunks(rooms.members as usize).map(room));
    }
    rng.shuffle(&mut all);
    all
}

/// In the order of their times.
pub fn acts(
    Workload { duration_s, rooms: load, .. }: &Workload,
    rooms: &[Room],
    rng: &mut Rng,
) -> Vec<Act> {
    let Rooms { messages_per_s, reactions, read_marks, .. } = *load;
    let busy = Weighted::zipf(0..rooms.len() as u32, load.room_skew);
    let talkative = Weighted::zipf(0..load.members, load.user_skew);
    let (words, kinds) = (Weighted::zipf(0..WORDS, 1.0), 1.0 + reactions + read_marks);
    let (mut acts, mut at) = (Vec::new(), 0.0);
    loop {
        at += gap(messages_per_s * kinds, rng);
        if at > *duration_s {
            return acts;
        }
        let room = busy.pick(rng);
        let members = &rooms[room as usize].members;
        let (speaker, anybody) = (talkative.pick(rng) as usize, rng.usize(..members.len()));
        let (speaker, anybody) = (members[speaker % members.len()], members[anybody]);
        let (user, deed) = match rng.f64() * kinds - 1.0 {
            ..0.0 => {
                let mentions = (rng.f64() < load.mentions).then_some(anybody);
                let mut text = acts.len().to_string();
                text.extend(mentions.map(|it| format!(" @{}", user_name(it))));
                while text.len() < TEXT_BYTES {
                    text += &format!(" wo{}", words.pick(rng));
                }
                (speaker, Deed::Say { text, mentions, is_reply: rng.f64() < load.replies })
            }
            rest if rest < reactions => (anybody, Deed::React),
            _ => (anybody, Deed::MarkRead),
        };
        acts.push(Act { at: Duration::from_secs_f64(at), room, user, deed });
    }
}
