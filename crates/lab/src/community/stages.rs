//! The course of a run: the users come and listen, their node crashes, and they do so again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use client::connection::{self, Receiver};
use client::wire::{self, Answer, Receipt, Request, Tag};
use client::{Endpoint, Refusal};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Workload;
use super::report::{Arrival, Report, Visit};
use super::script::{Act, Script};
use super::user::{Counts, User};
use crate::cluster::Cluster;
use checker::Usage;
use checker::Violation;

/// Clients that lose their node come back over about this time.
const SPREAD: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(20);
const BYSTANDER_PAUSE: Duration = Duration::from_millis(50);

struct Run {
    cluster: Cluster,
    script: Arc<Script>,
    /// The users' node. Their messages are published through the one before it.
    home: usize,
    /// A user of the same node, who publishes while the others arrive.
    bystander: Endpoint,
}

pub async fn run(workload: &Workload, mut cluster: Cluster) -> Result<Report> {
    cluster.start().await?;
    let (script, home) = (Arc::new(Script::new(workload)), cluster.nodes().len() - 1);
    eprintln!("making {} accounts", script.follows.len());
    let node = &cluster.nodes()[home];
    let create = async |number| {
        let user = client::User { name: format!("u{number}"), rate: None, burst: None };
        Endpoint::new(&node.api, &node.endpoint().create_user(&user).await?)
    };
    let accounts = stream::iter(0..=script.follows.len()).map(create).buffered(4);
    let mut accounts: Vec<_> = accounts.try_collect().await?;
    let bystander = accounts.pop().expect("one more was made");
    let users = accounts.into_iter().enumerate().map(|(n, it)| User::new(it, script.clone(), n));

    let mut run = Run { cluster, script: script.clone(), home, bystander };
    let (users, fresh) = run.visit(users.collect(), Act::BeforeCrash).await?;
    run.publish(Act::WhileDown).await?;
    run.cluster.restart(home)?;
    run.cluster.wait_until_ready(home..=home).await?;
    let (_, resumed) = run.visit(users, Act::AfterCrash).await?;
    run.cluster.failures().into_iter().for_each(|it| script.violate(Violation::NodeFailed, it));
    let (name, users) = (workload.name.clone(), workload.community.users);
    Ok(Report { workload: name, users, fresh, resumed, violations: script.violations() })
}

impl Run {
    /// The users arrive and listen to `act`. Then their node is killed.
    async fn visit(&mut self, users: Vec<User>, act: Act) -> Result<(Vec<User>, Visit)> {
        let (counts, stay) = (Arc::<Counts>::default(), watch::Sender::new(()));
        let (empty, count) = (self.usage()?, users.len() as u32);
        eprintln!("{count} users arrive");
        let arrive = |(user, number): (User, u32)| {
            let listening = user.listen(counts.clone(), stay.subscribe());
            tokio::spawn(async move {
                sleep(SPREAD * number / count).await;
                listening.await
            })
        };
        let tasks: Vec<_> = users.into_iter().zip(0..).map(arrive).collect();
        let arrival = self.await_arrival(&counts).await?;

        eprintln!("they listen");
        let before = self.usage()?;
        self.publish(act).await?;
        until(|| self.script.is_heard(act)).await;
        let after = self.usage()?;
        let visit = Visit {
            listening: self.script.conclude(act, after.cpu_s - before.cpu_s),
            ended: counts.refused.load(Relaxed) - arrival.refused,
            kib_per_user: (after.rss_mb - empty.rss_mb) * 1e6 / 1024.0 / f64::from(count),
            arrival,
        };
        // It must not hear them leave.
        self.cluster.pause(self.home);
        drop(stay);
        let users = try_join_all(tasks).await?;
        self.cluster.kill(self.home);
        Ok((users, visit))
    }

    /// Ends once every subscription is answered, and has had what it missed.
    async fn await_arrival(&self, counts: &Counts) -> Result<Arrival> {
        let (began, before, mut arrival) = (Instant::now(), self.usage()?, Arrival::default());
        let all = self.script.follows.iter().map(Vec::len).sum::<usize>() as u64;
        let is_over = || counts.live.load(Relaxed) == all && self.script.is_heard(Act::WhileDown);
        let (mut sender, mut receiver, _) = connection::open(&self.bystander).await?;
        while !is_over() && began.elapsed() < PATIENCE {
            let sent = Instant::now();
            sender.push(1, &Request::Publish { topic: "aside", stamp: None, payload: b"hello" });
            sender.flush().await?;
            if let [(_, Err(refusal))] = &outcomes(&mut receiver).await?[..] {
                eprintln!("the bystander was refused: {refusal}");
                arrival.bystander_refused += 1;
            }
            arrival.bystander_publishes += 1;
            arrival.bystander_worst_ms = arrival.bystander_worst_ms.max(sent.elapsed().as_millis());
            sleep(BYSTANDER_PAUSE).await;
        }
        let live = counts.live.load(Relaxed);
        ensure!(live == all || began.elapsed() < PATIENCE, "only {live} of {all} have subscribed");
        let cpu_s = self.usage()?.cpu_s - before.cpu_s;
        Ok(Arrival {
            seconds: began.elapsed().as_secs_f64(),
            cpu_s,
            repeated: self.script.conclude(Act::WhileDown, cpu_s).repeated,
            refused: counts.refused.load(Relaxed),
            ..arrival
        })
    }

    /// Sends each publish when it is due, whatever has become of the others.
    async fn publish(&self, act: Act) -> Result<()> {
        let endpoint = self.cluster.nodes()[self.home - 1].endpoint();
        let (mut sender, mut receiver, _) = connection::open(&endpoint).await?;
        let (script, began) = (&self.script, Instant::now());
        let send = async {
            for number in script.numbers(act) {
                let (topic, text) = &script.when_due(began, number).await;
                let publish = Request::Publish { topic, stamp: None, payload: text.as_bytes() };
                sender.push(Tag::from(number) + 1, &publish);
                sender.flush().await?;
            }
            anyhow::Ok(())
        };
        let receive = async {
            let mut unanswered: base::Map<_, _> =
                script.numbers(act).map(|number| (Tag::from(number) + 1, number)).collect();
            while !unanswered.is_empty() {
                for (tag, outcome) in outcomes(&mut receiver).await? {
                    let number =
                        unanswered.swap_remove(&tag).context("an answer fits no publish")?;
                    outcome.into_iter().for_each(|it| script.on_acknowledged(number, it.id));
                }
            }
            Ok(())
        };
        tokio::try_join!(send, receive).map(drop)
    }

    fn usage(&self) -> Result<Usage> {
        self.cluster.pid(self.home).and_then(Usage::of).context("the users' node has ended")
    }
}

/// The next answers to publishes.
async fn outcomes(receiver: &mut Receiver) -> Result<Vec<(Tag, Result<Receipt, Refusal>)>> {
    let (mut outcomes, began) = (Vec::new(), Instant::now());
    while outcomes.is_empty() {
        let batch = timeout(PATIENCE.saturating_sub(began.elapsed()), receiver.next()).await;
        for item in batch.context(Violation::Silence)??.answers() {
            match item? {
                (_, Answer::Hello(_)) => {}
                (wire::CONNECTION, Answer::Refused(refusal)) => bail!(refusal),
                (tag, Answer::Refused(refusal)) => outcomes.push((tag, Err(refusal))),
                (tag, Answer::Published(receipt)) => outcomes.push((tag, Ok(receipt))),
                (_, other) => bail!("a publish was answered with {other:?}"),
            }
        }
    }
    Ok(outcomes)
}

/// Gives up after [`PATIENCE`].
async fn until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() && began.elapsed() < PATIENCE {
        sleep(POLL).await;
    }
}
