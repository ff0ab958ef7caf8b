//! Who runs which node, and the links that real cores then make.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::{Lineage, Map, NodeId};
use checker::workload::Workload;
use membership::mint::{self, Mint};
use membership::{Allowance, Directory};
use mesh::Cell;
use sim::{Node, Settings, World};

const OPERATOR_SKEW: f64 = 1.1;
const FOUNDERS: usize = 5;

pub struct Operator {
    pub lineage: Lineage,
    /// Its share of the honest users.
    pub users: f64,
    pub nodes: Vec<usize>,
    pub stores: usize,
}

/// Stores come first, then honest relays, then one relay for each taker.
pub struct Network {
    /// The honest ones, largest first, and then the takers.
    pub operators: Vec<Operator>,
    pub honest: usize,
    pub owner: Vec<usize>,
    pub directory: Directory,
    pub index: Map<NodeId, usize>,
    pub grid: Cell,
    pub cell: Vec<usize>,
    /// For each node and cell, its neighbours there.
    pub ways: Vec<Vec<Vec<usize>>>,
}

impl Network {
    pub fn form(workload: &Workload, takers: usize) -> Result<Self> {
        let (nodes, stores) = (workload.network.nodes as usize, workload.network.stores as usize);
        let sizes: Vec<f64> = (1..=stores).map(|rank| (rank as f64).powf(-OPERATOR_SKEW)).collect();
        let total: f64 = sizes.iter().sum();
        let users: Vec<f64> = sizes.iter().map(|size| size / total).collect();
        let mut rng = fastrand::Rng::with_seed(workload.seed);
        let mut owner = deal(&users, stores);
        rng.shuffle(&mut owner);
        owner.extend((0..stores).chain(deal(&users, nodes - 2 * stores)));
        owner.extend(stores..stores + takers);

        let settings = sim::workload::settings(workload);
        let mut world = World::new(Settings { relays: owner.len() - stores, ..settings });
        let mut mint = Mint::new("month", workload.seed, FOUNDERS);
        let mut operators = Vec::new();
        for number in 0..stores + takers {
            let nodes: Vec<_> = (0..owner.len()).filter(|&node| owner[node] == number).collect();
            let room = Allowance { operators: 1, nodes: nodes.len() as u32 };
            let mut invitation = mint.operator_with(room);
            for node in nodes.iter().map(|&node| Node(node as u32)) {
                world.setup_mut(node).credential = Some(invitation.admit(&world.id(node))?);
            }
            operators.push(Operator {
                lineage: Lineage { operator: invitation.operator(), family: invitation.operator() },
                users: users.get(number).copied().unwrap_or(0.0),
                stores: nodes.iter().filter(|&&node| node < stores).count(),
                nodes,
            });
        }
        let listed = world.stores().into_iter().map(|node| world.setup(node));
        let listed = listed.map(|it| {
            (
                &*it.identity,
                it.credential.clone().expect("a member"),
                it.address.expect("reachable"),
            )
        });
        let directory = mint::provision_running(mint.charter(), listed);
        let (charter, all) = (Arc::new(mint.charter().clone()), world.nodes().collect::<Vec<_>>());
        for &node in &all {
            let setup = world.setup_mut(node);
            (setup.charter, setup.directory) = (charter.clone(), directory.clone());
            world.start(node);
        }
        world.settle(Duration::from_secs(180)).map_err(|late| anyhow!(late))?;
        world.run_for(Duration::from_secs(20));

        let grid = Cell::new(0, stores, workload.network.cells);
        let cell: Vec<_> = world.statuses(&all).iter().map(|it| it.cell as usize).collect();
        let ways = all.iter().map(|&node| {
            let mut ways = vec![Vec::new(); grid.count() as usize];
            world.neighbours(node).iter().for_each(|it| ways[cell[it.index()]].push(it.index()));
            ways
        });
        let (ways, index) =
            (ways.collect(), all.iter().map(|&it| (world.id(it), it.index())).collect());
        Ok(Self { operators, honest: stores, owner, directory, index, grid, cell, ways })
    }

    pub fn stores(&self) -> usize {
        self.directory.len()
    }

    pub fn takers(&self) -> &[Operator] {
        &self.operators[self.honest..]
    }

    /// The relays by which `node` reaches another `cell`.
    pub fn entries(&self, node: usize, cell: usize) -> &[usize] {
        if cell == self.cell[node] { &[] } else { &self.ways[node][cell] }
    }
}

/// `count` owners in proportion to `shares`, with what is left over going to the largest remainders.
fn deal(shares: &[f64], count: usize) -> Vec<usize> {
    let due = |owner: usize| shares[owner] * count as f64;
    let mut dealt: Vec<_> = (0..shares.len()).flat_map(|it| vec![it; due(it) as usize]).collect();
    let mut next: Vec<_> = (0..shares.len()).collect();
    next.sort_by(|&a, &b| due(b).fract().total_cmp(&due(a).fract()));
    dealt.extend(&next[..count - dealt.len()]);
    dealt
}
