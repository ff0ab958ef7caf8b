//! The thread that runs the engine on a node. If the disk fails, all that is in memory is dropped and loaded again.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, bail};
use base::{Batch, Draft, NodeId, Record, Stamp, Topic, TopicId};
use client::{Code, Refusal};
use clock::Clock;
use mesh::Command;
use rooms::RoomId;
use sessions::{Blocked, Line, Mail, Service};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};
use users::Users;

use crate::damage;
use crate::engine::{Engine, Errand, Setup};
use crate::host::{Host, Letter, Task};

/// The pause after a failure of the disk.
const REST: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(600);
/// The engine starts again from its cursors if its streams bring so much during one round.
const MAX_BACKLOG: usize = 128 << 20;
pub const OUT_OF_SERVICE: &str = "this node cannot serve rooms now; tell its operator";

/// The thread ends when the sender is dropped.
pub fn start(service: Arc<Service>, setup: Setup) -> (UnboundedSender<Errand>, JoinHandle<()>) {
    let (sender, errands) = unbounded_channel();
    let thread = std::thread::Builder::new().name("rooms".into()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        let runtime = runtime.expect("a runtime without IO needs nothing of the system");
        runtime.block_on(supervise(&service, &setup, errands))
    });
    (sender, thread.expect("the system has room for a thread"))
}

async fn supervise(service: &Arc<Service>, setup: &Setup, mut errands: UnboundedReceiver<Errand>) {
    let mut next_report = Instant::now();
    while let Err(error) = run(service, setup, &mut errands).await {
        let Err(error) = damage::contain(&setup.faults, &setup.files.timeline, error) else {
            continue;
        };
        if Instant::now() >= next_report {
            next_report = Instant::now() + REPORT_INTERVAL;
            tracing::error!("rooms are out of service: {error:#}");
        }
        let refusal = Refusal::new(Code::Unavailable, OUT_OF_SERVICE);
        let retry_at = Instant::now() + REST;
        while let Ok(errand) = timeout_at(retry_at, errands.recv()).await {
            let Some(errand) = errand else { return };
            errand.refuse(refusal.clone());
        }
    }
}

async fn run(
    service: &Arc<Service>,
    setup: &Setup,
    errands: &mut UnboundedReceiver<Errand>,
) -> Result<()> {
    let mesh::Reply::Membership(membership) = service.ask(Command::Membership).await? else {
        bail!("the core has not told its membership");
    };
    let line = service.switch.connect(MAX_BACKLOG);
    let node = Rc::new(Node { service: service.clone(), line, clock: Clock::machine() });
    let mut engine = Engine::open(node.clone(), *membership, setup)?;
    let take_mail = |engine: &mut Engine, mail: Mail| {
        mail.replies().for_each(|(number, reply)| engine.take_reply(number, reply))
    };
    loop {
        let start = Instant::now();
        setup.faults.lock().busy_since = Some(start.into_std());
        if let Some(mail) = node.line.mailbox.try_take() {
            take_mail(&mut engine, mail?);
        }
        (0..errands.len())
            .map_while(|_| errands.try_recv().ok())
            .for_each(|it| engine.take_errand(it));
        engine.round()?;
        setup.faults.lock().busy_since = None;
        let next = start + engine.pace();
        if next > Instant::now() {
            tokio::time::sleep_until(next).await;
        }
        let rest = engine.next_round() - node.clock.instant();
        tokio::select! {
            mail = node.line.mailbox.take() => take_mail(&mut engine, mail?),
            errand = errands.recv() => match errand {
                Some(errand) => engine.take_errand(errand),
                None => return Ok(()),
            },
            () = engine.await_threads() => {}
            () = tokio::time::sleep(rest) => {}
            () = tokio::task::yield_now(), if rest.is_zero() => {}
        }
    }
}

struct Node {
    service: Arc<Service>,
    line: Line,
    clock: Clock,
}

impl Node {
    fn draft<'a>(&self, Letter { sender, sent_at, payload, .. }: Letter<'a>) -> Draft<'a> {
        let Service { id, topics, .. } = &*self.service;
        Draft { origin: *id, sent_at, salt: topics.salt(sent_at), sender, payload }
    }
}

impl Host for Node {
    fn id(&self) -> NodeId {
        self.service.id
    }

    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn random(&self) -> [u8; 32] {
        users::random()
    }

    fn users(&self) -> &Users {
        &self.service.users
    }

    fn blocked(&self) -> Arc<Blocked> {
        self.service.blocked.load_full()
    }

    fn submit(&self, number: u64, command: Command) {
        self.service.switch.submit([(self.line.call(number), command)]);
    }

    fn stamp(&self, now: Stamp) -> Stamp {
        self.service.stamper.next(now)
    }

    fn after_shown(&self, room: RoomId, stamp: Stamp) -> Stamp {
        self.service.hub.shown.stamp(stamp, as_topic(room))
    }

    fn note_shown(&self, room: RoomId, sent_at: Stamp) {
        self.service.hub.shown.note(self.clock.wall(), as_topic(room), sent_at);
    }

    fn seal(&self, letter: Letter) -> Result<Record, Refusal> {
        self.service.topics.seal_alone(letter.topic.clone(), self.draft(letter))
    }

    fn seal_all(&self, letters: Vec<Letter>) -> Vec<Record> {
        let (topics, mut batch, mut records) = (&self.service.topics, Batch::default(), Vec::new());
        for letter in letters {
            batch.add(letter.topic.clone(), self.draft(letter)).expect("it fits");
            if batch.is_full() {
                records.extend(topics.seal(&mut batch));
            }
        }
        records.extend(topics.seal(&mut batch));
        records
    }

    fn spawn(&self, name: &str, work: Box<dyn FnOnce() + Send>) -> io::Result<Task> {
        std::thread::Builder::new().name(name.into()).spawn(work).map(Some)
    }
}

/// A room has one time for all its topics, since it may move between a question and the reply.
fn as_topic(room: RoomId) -> TopicId {
    TopicId(room.0.0)
}
