//! The course of a run: users and rooms are made, the nodes restart, and the users come and talk.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use checker::{Usage, Violation};
use client::Id;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::spawn_local;
use tokio::time::{sleep, sleep_until};

use super::outcomes::{Inbox, Outcomes};
use super::report::{Report, Spent};
use super::script::{self, Room, user_name};
use super::socket::{Counts, Socket};
use super::user::{ACTS, PROBE, User};
use super::{Following, Workload};
use crate::cluster::{Cluster, Member};

const CAST: &str = "rooms.json";
/// So many users are served at a time, while the run is prepared.
const AT_ONCE: usize = 256;
/// No user is to meet their rate.
const RATE: u32 = 100_000;
/// For the nodes to end what their start has begun.
const SETTLING: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);
/// In microseconds.
const FAR_FUTURE: u64 = 1 << 52;

/// What was made, for later runs in the same folder.
#[derive(Serialize, Deserialize)]
struct Cast {
    members: Vec<Vec<u32>>,
    tokens: Vec<String>,
    rooms: Vec<Id<16>>,
}

pub fn has_cast(dir: &Path) -> bool {
    dir.join(CAST).exists()
}

pub async fn run(
    workload: &Workload,
    following: Following,
    mut cluster: Cluster,
) -> Result<Report> {
    let (rooms, home) = (script::rooms(workload), cluster.nodes().len() - 1);
    let nodes = cluster.nodes().to_vec();
    let node_of = |user: u32| &nodes[home - usize::from(user >= workload.rooms.users)];
    if !has_cast(cluster.dir()) {
        cluster.start().await?;
        let cast = prepare(workload, &rooms, &node_of).await?;
        node::files::write_json(&cluster.dir().join(CAST), &cast)?;
        cluster.stop().await;
    }
    let cast: Cast = node::files::read_json(&cluster.dir().join(CAST))?;
    ensure!(
        rooms.iter().map(|it| &it.members).eq(&cast.members),
        "the folder has other rooms; use a new one"
    );

    eprintln!("the nodes start, and the users come");
    let began = Instant::now();
    cluster.start().await?;
    let acts = script::acts(workload, &rooms, &mut fastrand::Rng::new());
    let outcomes = Rc::new(RefCell::new(Outcomes::new(rooms, acts, workload.rooms.users)));
    let (users, first) = arrive(&cast, following, &outcomes, &node_of).await?;
    let ready_s = [first - began, began.elapsed()].map(|it| it.as_secs_f64());
    if let Some(period) = workload.rooms.probe_s {
        spawn_local(probe(users.clone(), Duration::from_secs_f64(period)));
    }
    sleep(SETTLING).await;

    eprintln!("they talk");
    let before = spent(&cluster)?;
    play(&users, &outcomes).await;
    let spent = spent(&cluster)?.since(&before);
    cluster
        .failures()
        .into_iter()
        .for_each(|it| outcomes.borrow_mut().violations.add(Violation::NodeFailed, || it));
    let report = Report::new(workload, &mut outcomes.borrow_mut(), ready_s, &spent);
    cluster.stop().await;
    Ok(report)
}

async fn prepare<'a>(
    workload: &Workload,
    rooms: &[Room],
    node_of: &impl Fn(u32) -> &'a Member,
) -> Result<Cast> {
    let count = workload.rooms.users + workload.rooms.other_users;
    eprintln!("making {count} users and {} rooms", rooms.len());
    let add = async |user| {
        let it = client::User { name: user_name(user), rate: Some(RATE), burst: None };
        node_of(user).endpoint().create_user(&it).await
    };
    let tokens: Vec<String> = stream::iter(0..count).map(add).buffered(16).try_collect().await?;
    let open = async |user: u32| Socket::open(&node_of(user).api, &tokens[user as usize]).await;
    let found = async |room: &Room| {
        let (mut socket, kind) =
            (open(room.members[0]).await?, if room.is_private { "private" } else { "public" });
        let made = socket.insist(json!({ "type": "create", "name": "Room", "kind": kind })).await?;
        let link = socket.insist(json!({ "type": "link", "room": made["room"] })).await?;
        anyhow::Ok((Id::deserialize(&made["room"])?, link["link"].clone()))
    };
    let made: Vec<(_, Value)> =
        stream::iter(rooms).map(found).buffered(AT_ONCE).try_collect().await?;
    let mut links = vec![Vec::new(); count as usize];
    for (room, (_, link)) in rooms.iter().zip(&made) {
        room.members[1..].iter().for_each(|user| links[*user as usize].push(link));
    }
    eprintln!("they join");
    let join = async |(user, links): (u32, Vec<&Value>)| {
        let mut socket = open(user).await?;
        for link in links {
            socket.insist(json!({ "type": "join", "link": link })).await?;
        }
        anyhow::Ok(())
    };
    stream::iter((0..).zip(links)).map(join).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    let members = rooms.iter().map(|it| it.members.clone()).collect();
    Ok(Cast { members, rooms: made.iter().map(|it| it.0).collect(), tokens })
}

/// Returns when each user follows rooms that their node has read, with where to tell them what to call, and when
/// the first did.
async fn arrive<'a>(
    cast: &Cast,
    following: Following,
    outcomes: &Rc<RefCell<Outcomes>>,
    node_of: &impl Fn(u32) -> &'a Member,
) -> Result<(Vec<UnboundedSender<usize>>, Instant)> {
    let numbers: HashMap<_, u32> = cast.rooms.iter().copied().zip(0..).collect();
    let (rooms, run) = (Rc::<[_]>::from(&cast.rooms[..]), fastrand::u64(..));
    // Both are refused until the node has read all the user's rooms. The second also brings up to 500 messages.
    let until_read = match following {
        Following::Pushed => json!({ "type": "updates", "resume": FAR_FUTURE }),
        Following::LongPoll => json!({ "type": "updates", "after": 0 }),
    };
    let first = OnceCell::new();
    let come = async |(number, token): (u32, &String)| {
        let mut socket = Socket::open(&node_of(number).api, token).await?;
        socket.insist(until_read.clone()).await?;
        let me = socket.insist(json!({ "type": "me" })).await?;
        first.get_or_init(Instant::now);
        let inbox = |it: Counts| Some((it.room, Inbox::new(*numbers.get(&it.room)?, it)));
        let user = User {
            number,
            socket,
            following,
            cursor: me["cursor"].as_u64().context("`me` has no cursor")?,
            inboxes: Vec::deserialize(&me["rooms"])?.into_iter().filter_map(inbox).collect(),
            rooms: rooms.clone(),
            run,
            outcomes: outcomes.clone(),
        };
        let (sender, tags) = unbounded_channel();
        spawn_local(user.take_part(tags));
        anyhow::Ok(sender)
    };
    let users = stream::iter((0..).zip(&cast.tokens)).map(come).buffered(AT_ONCE);
    Ok((users.try_collect().await?, *first.get().context("no user has come")?))
}

async fn probe(users: Vec<UnboundedSender<usize>>, period: Duration) {
    let mut due = Instant::now();
    for user in users.iter().cycle() {
        due += period / users.len() as u32;
        wait_until(due).await;
        _ = user.send(PROBE);
    }
}

async fn play(users: &[UnboundedSender<usize>], outcomes: &RefCell<Outcomes>) {
    let acts = Vec::from_iter(outcomes.borrow().acts.iter().map(|it| (it.at, it.user as usize)));
    let start = Instant::now();
    outcomes.borrow_mut().start = start;
    for (number, (at, user)) in acts.into_iter().enumerate() {
        wait_until(start + at).await;
        _ = users[user].send(ACTS + number);
    }
    let end = Instant::now() + PATIENCE;
    while outcomes.borrow().unfinished().next().is_some() && Instant::now() < end {
        sleep(POLL).await;
    }
    let all = &mut *outcomes.borrow_mut();
    for (act, kind) in Vec::from_iter(all.unfinished()) {
        all.violations.add(kind, || format!("act {act}"));
    }
}

/// A timer takes a millisecond, even if its time has passed.
async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due.into()).await;
    }
}

fn spent(cluster: &Cluster) -> Result<Spent> {
    let pids = Vec::from_iter((0..cluster.nodes().len()).filter_map(|it| cluster.pid(it)));
    let home = *pids.last().context("no node runs")?;
    let usage = Usage::of(home).context("the users' node has ended")?;
    let read = |path: &Path| std::fs::read_to_string(path).unwrap_or_default();
    let process = Path::new("/proc").join(home.to_string());
    let threads = std::fs::read_dir(process.join("task"))?.flatten().map(|it| it.path());
    let of_rooms = threads.filter(|it| read(&it.join("comm")).trim() == "rooms");
    let nanoseconds = of_rooms
        .filter_map(|it| read(&it.join("schedstat")).split(' ').next()?.parse::<f64>().ok());
    let io = read(&process.join("io"));
    Ok(Spent {
        node_s: usage.cpu_s,
        rooms_s: nanoseconds.sum::<f64>() / 1e9,
        all_s: pids.iter().filter_map(|it| Usage::of(*it)).map(|it| it.cpu_s).sum(),
        bytes: io.lines().find_map(|it| it.strip_prefix("wchar: ")?.parse().ok()).unwrap_or(0.0),
        rss_mb: usage.rss_mb,
    })
}
