//! A reader gets all that is published after it came and nothing from before, whatever then happens to it
//! and to the stores.

use base::{MessageId, Record, Set};
use mesh::{Call, Command, Cursor, FeedPolicy, Input, Reply};
use sim::{Disk, Node, SHARED, Settings, World};

use crate::{SECOND, lossy, topic};

const TOPICS: usize = 6;
const STORES: usize = 7;

/// A store is named by its number.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The readers hang up, and come back through the other relay after the next step.
    HangUp,
    Dies(usize),
    /// All that have died.
    Return,
    Leaves(usize),
    LosesItsDisk(usize),
}

#[derive(Debug)]
struct Plan {
    seed: u64,
    has_chapters: bool,
    has_feed: bool,
    /// The readers join streams that others began long before.
    is_shared: bool,
    /// This store dies so many seconds before they come.
    dead: Option<(usize, u32)>,
    /// Each after so many seconds.
    steps: Vec<(u32, Step)>,
}

impl Plan {
    /// With up to so many `faults`.
    fn draw(seed: u64, faults: usize) -> Self {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut stores: Vec<_> = (0..STORES).collect();
        rng.shuffle(&mut stores);
        let dead = (rng.u8(..4) == 0).then(|| (stores.remove(0), rng.u32(..8)));
        let mut steps = Vec::new();
        for &store in &stores[..faults - usize::from(dead.is_some())] {
            steps.push([Step::Dies, Step::Leaves, Step::LosesItsDisk][rng.usize(..3)](store));
        }
        for step in [Step::Return, Step::HangUp, Step::HangUp] {
            if rng.u8(..3) > 0 {
                steps.insert(rng.usize(..=steps.len()), step);
            }
        }
        let steps = steps.into_iter().map(|step| (rng.u32(1..5), step)).collect();
        let (has_chapters, has_feed, is_shared) = (rng.bool(), rng.u8(..4) > 0, rng.u8(..3) == 0);
        Self { seed, has_chapters, has_feed, is_shared, dead, steps }
    }

    /// How many old messages the readers get, and how many they miss.
    fn run(&self) -> (usize, usize) {
        let spare = if self.has_feed { FeedPolicy::default().spare } else { 0 };
        let mut settings = lossy(self.seed, STORES, 3);
        settings.feeds = FeedPolicy { spare, ..FeedPolicy::default() };
        settings.largest_chapter =
            if self.has_chapters { 20_000 } else { settings.largest_chapter };
        let mut scene = Scene::new(settings);
        let (stores, relays) = (scene.world.stores(), scene.world.relays());

        if self.is_shared {
            scene.subscribe(relays[1]);
        }
        scene.chat(25);
        if let Some((store, seconds)) = self.dead {
            scene.take(Step::Dies(store), &stores);
            scene.chat(seconds);
        }
        // Their keys lie before the streams.
        let seal = |it| scene.world.seal(relays[2], scene.world.now(), &topic(it), b"late");
        let mut late: Vec<_> = (0..TOPICS).cycle().take(TOPICS * 8).map(seal).collect();
        scene.chat(1);
        let old = scene.acknowledged.clone();
        if !self.is_shared {
            scene.subscribe(relays[1]);
        }
        scene.catch_up();
        (scene.given, scene.acknowledged, scene.unanswered) = Default::default();

        let mut is_away = false;
        for (number, &(seconds, step)) in self.steps.iter().enumerate() {
            late.drain(..TOPICS).for_each(|record| scene.send(relays[2], record));
            scene.chat(seconds);
            scene.take(step, &stores);
            if std::mem::replace(&mut is_away, step == Step::HangUp) && !is_away {
                scene.chat(2);
                scene.subscribe(relays[number % 2]);
            }
        }
        if is_away {
            scene.subscribe(relays[0]);
        }
        scene.chat(10);
        scene.take(Step::Return, &stores);
        scene.chat(5);
        scene.run_for(40);
        let Scene { given, acknowledged, .. } = scene;
        (given.intersection(&old).count(), acknowledged.difference(&given).count())
    }
}

/// A writer, and a reader of each topic.
struct Scene {
    world: World,
    /// The readers' node, and the number of their first subscription there.
    place: (Node, u64),
    cursors: [Option<Cursor>; TOPICS],
    /// The readers that wait for an answer.
    waiting: usize,
    given: Set<MessageId>,
    unanswered: Vec<(Call, MessageId)>,
    acknowledged: Set<MessageId>,
    dead: Vec<Node>,
}

impl Scene {
    fn new(settings: Settings) -> Self {
        let (cursors, waiting, given, unanswered, acknowledged, dead) = Default::default();
        let (world, place) = (World::running(settings), (Node(0), 0));
        Self { world, place, cursors, waiting, given, unanswered, acknowledged, dead }
    }

    fn tell_each(&mut self, command: impl Fn(&Self, usize) -> Command) {
        for reader in 0..TOPICS {
            let call = Call { session: SHARED, number: self.place.1 + reader as u64 };
            let command = command(self, reader);
            self.world.inject(self.place.0, self.world.now(), Input::Command { call, command });
        }
    }

    fn ask_each(&mut self, command: impl Fn(&Self, usize) -> Command) {
        self.tell_each(command);
        self.waiting = TOPICS;
        while self.waiting > 0 {
            self.world.run_for(SECOND / 100);
            self.listen();
        }
    }

    /// By their cursors' text, if they have any.
    fn subscribe(&mut self, node: Node) {
        self.place = (node, self.place.1 + TOPICS as u64);
        self.ask_each(|scene, reader| {
            let decode = |it: &Cursor| Cursor::decode(&it.encode(), topic(reader).id()).unwrap();
            let after = scene.cursors[reader].as_ref().map(decode);
            Command::Subscribe { topic: topic(reader), after }
        });
    }

    fn catch_up(&mut self) {
        self.ask_each(|_, _| Command::CatchUp);
    }

    fn take(&mut self, step: Step, stores: &[Node]) {
        match step {
            Step::HangUp => self.tell_each(|_, _| Command::Unsubscribe),
            Step::Dies(store) => {
                self.world.kill(stores[store]);
                self.dead.push(stores[store]);
            }
            Step::Return => self.dead.drain(..).for_each(|store| self.world.start(store)),
            Step::Leaves(store) => _ = self.world.command(stores[store], Command::Leave),
            Step::LosesItsDisk(store) => {
                self.world.kill(stores[store]);
                self.world.swap_disk(stores[store], Disk::default());
                self.world.start(stores[store]);
            }
        }
    }

    fn send(&mut self, node: Node, record: Record) {
        let id = record.id();
        self.unanswered.push((self.world.command(node, Command::Publish(record)), id));
    }

    /// Three messages a second in each topic.
    fn chat(&mut self, seconds: u32) {
        let writer = self.world.relays()[0];
        for number in (0..TOPICS).cycle().take(3 * TOPICS * seconds as usize) {
            let record = self.world.seal(writer, self.world.now(), &topic(number), &[7; 400]);
            self.send(writer, record);
            self.world.run_for(SECOND / 3 / TOPICS as u32);
        }
        self.listen();
    }

    fn run_for(&mut self, seconds: u32) {
        self.world.run_for(seconds * SECOND);
        self.listen();
    }

    fn listen(&mut self) {
        for heard in self.world.replies() {
            let sent = self.unanswered.extract_if(.., |it| it.0 == heard.call).next();
            let reader = heard.call.number.wrapping_sub(self.place.1) as usize;
            match (heard.reply, self.cursors.get_mut(reader)) {
                (Reply::Published(Ok(_)), _) => self.acknowledged.extend(sent.map(|it| it.1)),
                (Reply::Tried { .. }, _) => self.unanswered.extend(sent),
                (Reply::Event(event), Some(cursor)) => {
                    self.given.insert(event.message.key.id);
                    *cursor = Some(event.cursor);
                }
                (Reply::Subscribed(answer), Some(cursor)) => {
                    (*cursor, self.waiting) = (Some(*answer.unwrap()), self.waiting.max(1) - 1);
                }
                (Reply::CaughtUp(answer), _) => {
                    answer.unwrap();
                    self.waiting -= 1;
                }
                _ => {}
            }
        }
    }
}

/// Runs the plans that `fit`. None may miss a message, and they may give old ones only if that is `allowed`.
/// `FIRST` and `SEEDS` choose others.
fn assert_exact(faults: usize, fit: fn(&Plan) -> bool, allowed: fn(&Plan) -> bool) {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let seeds = (number("FIRST", 0)..).take(number("SEEDS", 40) as usize);
    let plans = seeds.map(|seed| Plan::draw(seed, faults)).filter(fit);
    let all: Vec<_> = plans.map(|plan| (plan.run(), plan)).collect();
    let lacking: Vec<_> = all.iter().filter(|((_, missed), _)| *missed > 0).collect();
    assert!(lacking.is_empty(), "messages are missed: {lacking:?}");
    let wrong: Vec<_> = all.iter().filter(|((old, _), plan)| *old > 0 && !allowed(plan)).collect();
    assert!(wrong.is_empty(), "old messages come in {} of {}: {wrong:?}", wrong.len(), all.len());
}

#[test]
fn a_reader_gets_just_what_follows_its_outset_after_one_fault() {
    assert_exact(1, |_| true, |plan| plan.is_shared);
}

#[test]
fn a_reader_gets_just_what_follows_its_outset_after_two_faults() {
    assert_exact(2, |_| true, |plan| plan.is_shared || plan.has_chapters);
}

/// Its cursors are those of the first subscriber, whose repeats are old messages to it.
#[test]
#[should_panic(expected = "old messages come")]
fn one_who_has_joined_anothers_stream_resumes_with_nothing_old() {
    assert_exact(1, |plan| plan.is_shared, |_| false);
}

/// A keeper carries a chapter's last messages home, where nothing shows when they were published.
#[test]
#[should_panic(expected = "old messages come")]
fn a_stream_over_chapters_gives_nothing_old_after_two_faults() {
    assert_exact(2, |plan| plan.has_chapters && !plan.is_shared, |_| false);
}
