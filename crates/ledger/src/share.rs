//! Weighted max-min fair shares.

/// The level at which `budget` runs out if each `(demand, weight)` gets the lesser of its demand
/// and `level * weight`. Infinite if the budget meets every demand.
pub(crate) fn fair_level(mut budget: f64, claims: impl Iterator<Item = (f64, f64)>) -> f64 {
    let mut claims: Vec<_> = claims.collect();
    claims.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let mut weights: f64 = claims.iter().map(|&(_, weight)| weight).sum();
    for (demand, weight) in claims {
        let level = budget / weights;
        if demand > level * weight {
            return level;
        }
        budget -= demand;
        weights -= weight;
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unused_share_goes_to_the_others_by_weight() {
        let claims = [(500.0, 1.0), (10.0, 1.0), (500.0, 2.0)];
        assert_eq!(fair_level(100.0, claims.into_iter()), 30.0);
        assert_eq!(fair_level(1010.0, claims.into_iter()), f64::INFINITY);
        assert_eq!(fair_level(0.0, claims.into_iter()), 0.0);
    }
}
