//! After the traffic: pages whole topics back, through nodes chosen at random.
//!
//! Reading everything would take as long as writing it did, so this reads the busiest topic and
//! then random ones until its time is up. The check of the disks covers every message.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use client::Error;
use client::connection::{self, Receiver, Sender};
use client::wire::{Answer, Request, Start};
use futures_util::future::join_all;

use super::driver::Driver;
use super::link::{RETRY, seen};
use checker::{PATIENCE, Question, Violation};

const PAGE: u32 = 200;
const TIME: Duration = Duration::from_secs(3);

/// Returns how many messages it read. `nodes` are those that are running.
pub async fn read_back(driver: Arc<Driver>, nodes: Vec<usize>, readers: usize) -> usize {
    let mut rng = fastrand::Rng::with_seed(driver.target.plan.workload.seed);
    let mut topics: Vec<u32> = driver.state().checker.written_topics().collect();
    rng.shuffle(topics.get_mut(1..).unwrap_or_default());
    let (topics, until) = (Mutex::new(topics.into_iter()), Instant::now() + TIME);
    let next_topic =
        || topics.lock().expect("no task panics").next().filter(|_| Instant::now() < until);
    let (driver, next_topic) = (&*driver, &next_topic);

    let chosen: Vec<usize> = (0..readers).filter_map(|_| rng.choice(&nodes).copied()).collect();
    let readers = chosen.into_iter().map(|node| async move {
        let reading = async {
            let (sender, receiver, _) = connection::open(driver.target.endpoint(node)).await?;
            let mut reader = Reader { driver, sender, receiver, messages: 0 };
            while let Some(topic) = next_topic() {
                reader.read_topic(topic, until).await?;
            }
            Ok(reader.messages)
        };
        reading.await.unwrap_or_else(|error: Error| {
            let violations = &mut driver.state().checker.violations;
            violations.add(Violation::Unreadable, || format!("through n{node}: {error}"));
            0
        })
    });
    join_all(readers).await.into_iter().sum()
}

struct Reader<'a> {
    driver: &'a Driver,
    sender: Sender,
    receiver: Receiver,
    messages: usize,
}

impl Reader<'_> {
    async fn read_topic(&mut self, topic: u32, until: Instant) -> Result<(), Error> {
        let target = &self.driver.target;
        let mut question = Question { topic, sent: target.now(), limit: PAGE, before: None };
        let (mut older, mut served) = (None, Instant::now());
        loop {
            let start = older.as_deref().map_or(Start::Latest, Start::Before);
            let topic = &target.topic_names[topic as usize];
            self.sender.push(1, &Request::History { topic, start, limit: PAGE, partial: false });
            self.sender.flush().await?;
            match self.page(&mut question).await {
                Ok(Some(cursor)) if Instant::now() < until => {
                    (older, served) = (Some(cursor), Instant::now())
                }
                Ok(_) => return Ok(()),
                Err(Error::Refused(why))
                    if why.code.is_temporary() && served.elapsed() < PATIENCE =>
                {
                    tokio::time::sleep(RETRY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Checks the next page, moves `question` past it, and returns the cursor to older ones.
    async fn page(&mut self, question: &mut Question) -> Result<Option<String>, Error> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            let batch = tokio::time::timeout_at(deadline, self.receiver.next()).await;
            let batch = batch.map_err(|_| Error::Connection("no answer in time".into()))??;
            for item in batch.answers() {
                match item?.1 {
                    Answer::Page(page) => {
                        let messages: Vec<_> = page.messages.iter().map(seen).collect();
                        let older = page.older.map(str::to_owned);
                        self.driver.state().checker.check_page(
                            *question,
                            &messages,
                            older.is_some(),
                        );
                        question.before =
                            messages.first().map(|first| first.key).or(question.before);
                        self.messages += messages.len();
                        return Ok(older);
                    }
                    Answer::Refused(why) => return Err(why.into()),
                    _ => {}
                }
            }
        }
    }
}
