//! The table.

use base::Instant;

use crate::network::Network;
use crate::server::{Server, Tally};
use crate::{CONVERT_DAY, DAY, Outcome};

pub fn fullness(servers: &[Server]) -> f64 {
    let sum = |part: fn(&Server) -> u64| servers.iter().map(part).sum::<u64>() as f64;
    sum(|it| it.used) / sum(|it| it.size)
}

pub fn print(network: &Network, outcome: &Outcome, days: u32) {
    let Outcome { servers, first_passed_over, first_full, topics, channels } = outcome;
    let months = f64::from(days) / 30.0;
    let mut took = vec![Tally::default(); network.operators.len()];
    for (&number, tally) in servers.iter().flat_map(|it| &it.took) {
        let Some(sum) = took.get_mut(number) else { continue };
        (sum.disk, sum.throttled) = (sum.disk + tally.disk, sum.throttled + tally.throttled);
        (sum.answers, sum.links) = (sum.answers + tally.answers, sum.links + tally.links);
        sum.last_throttled = sum.last_throttled.max(tally.last_throttled);
    }
    let (honest, rest) = took.split_at(network.honest);
    let (convert, takers) = rest.split_last().expect("there is a convert");
    let nodes = (network.owner.len() - network.takers().len()) as f64;
    // Most of an honest answer is on some relay's links too, and counts there.
    let disk = honest.iter().map(|it| it.disk).sum::<f64>() / nodes;
    let traffic = honest.iter().map(|it| it.links).sum::<f64>() / nodes;
    println!(
        "a mean node takes {:.2} GB of disk and {:.1} GB of traffic",
        disk / 1e9,
        traffic / 1e9
    );

    for (name, stores) in [("operators with stores", true), ("members with none", false)] {
        let all = || honest.iter().zip(&network.operators).filter(|it| (it.1.stores > 0) == stores);
        let throttled = || all().map(|it| it.0).filter(|it| it.last_throttled.is_some());
        let most = |part: fn(&Tally) -> f64| all().map(|it| part(it.0)).fold(0.0, f64::max);
        let bytes: f64 = all().map(|it| months * (it.0.disk + it.0.answers + it.0.links)).sum();
        println!(
            "{name}: {} of {} ever throttled, for {:.4}% of their bytes; they take up to {:.1} mean \
             nodes' disk and {:.1} of traffic",
            throttled().count(),
            all().count(),
            100.0 * throttled().map(|it| it.throttled).sum::<f64>() / bytes + 0.0,
            most(|it| it.disk) / disk,
            most(|it| it.links) / traffic,
        );
        if let Some(least) = throttled().map(|it| it.links).min_by(f64::total_cmp) {
            println!("  the lightest of those throttled takes {:.1} of traffic", least / traffic);
        }
    }
    let disks = takers.iter().map(|it| it.disk / disk);
    let traffics = takers.iter().map(|it| (it.answers + it.links) / traffic);
    for (name, each) in [("disk", disks.collect::<Vec<_>>()), ("traffic", traffics.collect())] {
        let (sum, most) = (each.iter().sum::<f64>(), each.iter().copied().fold(0.0, f64::max));
        let (mean, share) = (sum / each.len() as f64, 100.0 * sum / (sum + nodes));
        println!(
            "a taker's {name}: {mean:.1} mean nodes', at most {most:.1}; together {share:.1}%"
        );
    }
    let day = convert.last_throttled.map(|at| (at - Instant(0)).div_duration_f64(DAY));
    println!("a taker that lists stores on day {CONVERT_DAY} was last throttled on day {day:.1?}");

    let moved: Vec<_> = topics.iter().map(|it| it.chapters).filter(|&it| it > 0).collect();
    let most = moved.iter().max().unwrap_or(&0);
    println!("{} of {} topics had chapters, and one had {most}", moved.len(), topics.len());
    if let Some(most) = channels.iter().map(|it| it.topic.chapters).max() {
        let refused = channels.iter().filter(|it| it.refused).count();
        println!(
            "{refused} of {} own channels were ever refused; one had {most} chapters",
            channels.len()
        );
    }
    let fullest = servers.iter().map(|it| it.used as f64 / it.size as f64).fold(0.0, f64::max);
    println!(
        "disks end {:.0}% full, the fullest {:.0}%; the first was full at {:.0?}%, and the \
         first publish was refused for room at {:.0?}%",
        100.0 * fullness(servers),
        100.0 * fullest,
        first_passed_over.map(|it| 100.0 * it),
        first_full.map(|it| 100.0 * it),
    );
    let share = |part: fn(&Server) -> f64| {
        100.0 * servers.iter().map(part).sum::<f64>() / (months * traffic * nodes)
    };
    println!(
        "of the traffic, {:.3}% met a spent budget, and {:.3}% was a feed that must take another relay",
        share(|it| it.over_budget),
        share(|it| it.rerouted),
    );
}
