//! Where a run's time went: when each machine ended each phase, and what its cores did meanwhile.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::machine::{Cores, Load};
use crate::bench::driver::{Counts, Driver};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_secs(2);
/// The timeline stops here, so that a part stays small.
const MAX_STEPS: usize = 150;
/// Further ones count only in the totals.
const MAX_CAUSES: usize = 16;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Phase {
    pub took_s: f32,
    pub load: Load,
}

/// One machine's.
#[derive(Default, Serialize, Deserialize)]
pub struct Timing {
    pub start: Phase,
    pub subscribing: Phase,
    /// It lasts until the last answer.
    pub traffic: Phase,
    /// From the start of the traffic.
    pub last_delivery_s: f32,
    pub steps: Vec<Step>,
    /// What was refused, and why.
    pub causes: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    busy_percent: u8,
    answered: u32,
    refused: u32,
    /// How many of those had each of [`Timing::causes`].
    by_cause: Vec<u32>,
}

impl Timing {
    /// Notes what comes of the traffic that begins now, until it is dropped.
    pub async fn watch(&mut self, driver: &Driver) -> Infallible {
        let answered = |it: Counts| it.acknowledged + it.pages;
        let began = Instant::now();
        let (mut seen, mut at_step, mut cores) =
            (Counts::default(), Counts::default(), Cores::now());
        driver.state().causes.values_mut().for_each(|it| *it = 0);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (now, counts) = (began.elapsed(), driver.state().counts);
            if answered(counts) + counts.refused > answered(seen) + seen.refused {
                self.traffic.took_s = now.as_secs_f32();
            }
            if counts.delivered > seen.delivered {
                self.last_delivery_s = now.as_secs_f32();
            }
            seen = counts;
            while self.steps.len() < MAX_STEPS && now >= STEP * (self.steps.len() as u32 + 1) {
                let then = std::mem::replace(&mut cores, Cores::now());
                let causes = &mut driver.state().causes;
                let known = self.causes.len();
                self.causes.extend(causes.keys().take(MAX_CAUSES).skip(known).cloned());
                let by_cause = causes.values_mut().take(MAX_CAUSES).map(std::mem::take);
                self.steps.push(Step {
                    by_cause: by_cause.map(|it| it as u32).collect(),
                    busy_percent: cores.busy_percent_since(then) as u8,
                    answered: (answered(counts) - answered(at_step)) as u32,
                    refused: (counts.refused - at_step.refused) as u32,
                });
                at_step = counts;
            }
        }
    }
}

/// When half, nine tenths and all of the machines had ended a phase, and what the first nine tenths
/// and the rest did in it.
pub fn describe(name: &str, unit: &str, mut phases: Vec<(f32, Load)>) -> [String; 3] {
    phases.sort_by(|a, b| a.0.total_cmp(&b.0));
    let place = |percent: usize| (phases.len() * percent).div_ceil(100) - 1;
    let [half, most, all] = [50, 90, 100].map(|it| phases[place(it)].0);
    let mean = |of: &[(f32, Load)]| Load::mean(of.iter().map(|it| it.1));
    [
        format!("{name}: half the machines {half:.1} {unit}, nine tenths {most:.1}, all {all:.1}"),
        format!("  the first nine tenths: {}", mean(&phases[..=place(90)])),
        format!("  the last tenth: {}", mean(&phases[(place(90) + 1).min(place(100))..])),
    ]
}

/// A line for every step in which some machine's users were answered.
pub fn timeline(machines: &[&Timing]) -> impl Iterator<Item = String> {
    (0..MAX_STEPS).filter_map(move |at| {
        let steps = || machines.iter().filter_map(|it| it.steps.get(at));
        let sum = |of: fn(&Step) -> u32| steps().map(of).sum::<u32>();
        let (answered, refused) = (sum(|it| it.answered), sum(|it| it.refused));
        let mut busy: Vec<_> = steps().map(|it| it.busy_percent).collect();
        busy.sort_unstable();
        let (half, most) = (busy.get(busy.len() / 2)?, busy.get(busy.len() * 9 / 10)?);
        let end = (STEP * (at as u32 + 1)).as_secs();
        let mut causes = BTreeMap::<&str, u32>::new();
        for Timing { causes: names, steps, .. } in machines {
            let counts = steps.get(at).into_iter().flat_map(|it| &it.by_cause);
            for (name, count) in names.iter().zip(counts).filter(|it| *it.1 > 0) {
                *causes.entry(name).or_default() += count;
            }
        }
        let causes: String = causes.iter().map(|(name, count)| format!("; {count} {name}")).collect();
        (answered + refused > 0).then(|| {
            format!("by {end} s: {answered} answered, {refused} refused; busy {half}% at the median, {most}% at nine tenths{causes}")
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_tenth_is_described_apart() {
        let phase = |took: u8| {
            let stolen = if took > 18 { 50.0 } else { 0.0 };
            (f32::from(took), Load { stolen, ..Load::default() })
        };
        let [times, most, last] = describe("start", "s", (1..=20).rev().map(phase).collect());
        assert_eq!(times, "start: half the machines 10.0 s, nine tenths 18.0, all 20.0");
        assert!(most.contains(" 0% stolen") && last.contains("50% stolen"), "{most}\n{last}");
        assert!(describe("start", "s", vec![phase(19)])[2].contains("50% stolen"));
    }
}
