//! `ledgerpost join`: writes all that `ledgerpost node` needs.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base::{Identity, NodeId};
use membership::{Charter, Credential, Directory, Invitation};
use node::files::{random, read_json};
use node::{Address, Config, Rate, Size, StoreConfig};

use super::address;
use super::first_node::{self, Found};
use super::invitation_file::{InvitationFile, MAX_BOOTSTRAP};
use super::node_files::{CREDENTIAL, NodeFiles};
use super::print::{safe, say};
use super::target::SERVICE_CONFIG;

#[derive(clap::Args)]
pub struct Args {
    /// The invitation that you were sent. It records this node, so keep it.
    #[arg(required_unless_present = "charter")]
    invitation: Option<PathBuf>,
    /// Joins this charter's network with no invitation, as a stranger that only relays.
    #[arg(long, value_name = "FILE", requires = "bootstrap")]
    #[arg(conflicts_with_all = ["invitation", "store", "index"])]
    charter: Option<PathBuf>,
    /// The config to write. Keys and data go beside it.
    #[arg(long, value_name = "FILE", env = "LEDGERPOST_CONFIG", default_value = "node.toml")]
    config: PathBuf,
    /// Where others reach this node, over UDP. May be repeated. Without it a store asks its
    /// neighbours, and a relay makes outgoing links only.
    #[arg(long, value_name = "HOST:PORT")]
    address: Vec<Address>,
    /// Stores messages, in this much disk, such as 100GB.
    // Off by default. It sets `[store]`. `node::Config::store` says what that gains and when to
    // turn it on. See journal/allowances.md.
    #[arg(long, value_name = "SIZE")]
    #[arg(value_parser = |text: &str| Size::try_from(text.to_owned()))]
    store: Option<Size>,
    /// The most to send to other nodes, such as 20Mbit/s.
    // Off by default. `node::Config::uplink` says what it gains and when to turn it on. See
    // journal/overload-measured.md.
    #[arg(long, value_name = "RATE", value_parser = |text: &str| Rate::try_from(text.to_owned()))]
    uplink: Option<Rate>,
    /// The most to send to other nodes in a month [default: 1TB]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| Size::try_from(text.to_owned()))]
    monthly_traffic: Option<Size>,
    /// Your name, as neighbours will see it [default: that of the invitation's file]
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// Caps the units of debt forgiven a second. 0 is strict tit-for-tat.
    // Off by default. `ledger::Config::gift` says what it gains and when to turn it on. See
    // journal/gift-rules.md.
    #[arg(long, value_name = "UNITS")]
    gift: Option<u64>,
    /// A node to join through. May be repeated [default: those in the invitation]
    #[arg(long, value_name = "HOST:PORT")]
    bootstrap: Vec<Address>,
    /// The UDP address to bind [default: the port of --address, or else 7701 for a store]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where the HTTP API listens.
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().api.listen)]
    api: SocketAddr,
    /// This node's number under the invitation, from 0. Needed only if you use copies of the file.
    #[arg(long, value_name = "N")]
    index: Option<u32>,
    /// Begins a network that has never run, with no first-node.json at hand. In one that has run, it
    /// would make a second network that serves every topic as empty.
    // Off by default. It lets the first node be on another machine than the founder's; there is no
    // gain to measure. It is off because founding twice splits a network. Turn it on once, for that
    // node. See journal/founding-once.md.
    #[arg(long, requires = "address", conflicts_with = "charter")]
    first: bool,
}

pub fn run(args: Args) -> Result<()> {
    let (charter, addresses): (Charter, _) = match (&args.invitation, &args.charter) {
        (Some(path), _) => {
            let invitation = InvitationFile::read(path)?.invitation;
            let is_founders = invitation.charter.founders.contains(&invitation.operator());
            let must_begin = is_founders
                && first_node::is_unused(durable::folder_of(path), invitation.charter.network());
            ensure!(
                !(must_begin && args.store.is_some() && args.address.is_empty()),
                "the network's first node has nobody to ask where it is; give --address"
            );
            let known = invitation.bootstrap.iter().filter_map(|it| it.parse().ok()).collect();
            (invitation.charter, known)
        }
        (None, Some(path)) => (read_json(path).context("expected a charter")?, Vec::new()),
        (None, None) => unreachable!("the parser requires one of them"),
    };
    let config =
        args.to_config(if args.bootstrap.is_empty() { &addresses } else { &args.bootstrap })?;
    let ticket = args.ticket(&config, &charter);
    ticket.iter().filter(|_| !args.first).try_for_each(Found::ensure_original)?;

    let identity = Identity::from_seed(random());
    let write = || NodeFiles::write(&args.config, &config, &charter, &identity);
    let files = match &args.invitation {
        None => write()?,
        Some(path) => InvitationFile::update(path, args.index.is_some(), |file| {
            let mut files = write()?;
            let credential = args.admit(&mut file.invitation, &identity.id())?;
            files.add_credential(&credential)?;
            if ticket.is_some() || args.first {
                files.add_founding(&charter, &Directory::found(&charter, &identity, credential))?;
            }
            Ok(files)
        })?,
    };
    let is_first = ticket.map_or(Ok(false), Found::take)? || args.first;
    files.keep(is_first)?;
    if config.bootstrap.is_empty() && !is_first {
        eprintln!(
            "warning: it has no other node to join through, so it waits to be called. Add a running \
             node to `bootstrap` in its config. Only if this network has never run, delete its files and \
             repeat this command with --first"
        );
    }

    let role = match (&config.store, &config.credential) {
        (Some(_), _) => "a store",
        (None, Some(_)) => "a relay",
        (None, None) => "a stranger's relay",
    };
    say!("Set up node {} as {role} in {}.", identity.id(), safe(&charter.name))?;
    if is_first {
        say!("It is the network's first node: the others wait until it runs.")?;
        say!("Start it from this very folder: a copy of it begins nothing.")?;
    }
    match config.address.first() {
        Some(address) => say!("Others must be able to reach it at {address}, over UDP.")?,
        None if config.store.is_some() => say!(
            "It will ask its neighbours for its address. Open UDP port {} to it, and forward that port in any router.",
            config.listen.port()
        )?,
        None => say!("It has no address, so it makes outgoing links only.")?,
    }
    if args.config == Path::new(SERVICE_CONFIG) {
        return Ok(say!("Start it with:\n  sudo systemctl enable --now ledgerpost")?);
    }
    Ok(say!("Start it with:\n  ledgerpost node --config {}", args.config.display())?)
}

impl Args {
    fn to_config(&self, known: &[Address]) -> Result<Config> {
        let own: Vec<_> = self.address.iter().map(address::resolve).collect::<Result<_>>()?;
        let (mut bootstrap, mut found) = (Vec::new(), Vec::new());
        for name in known {
            let result = address::resolve(name);
            // A name that is unknown for now is kept, since the node looks it up again.
            if !result.as_ref().is_ok_and(|it| own.contains(it)) {
                bootstrap.push(name.clone());
            }
            match result {
                Ok(address) => found.push(address),
                Err(error) => eprintln!("warning: {}", safe(&format!("{error:#}"))),
            }
        }
        let first = *found.first().context("no node to join through; give --bootstrap")?;
        let is_ipv4 = |it: &SocketAddr| it.ip().to_canonical().is_ipv4();
        if let Some((text, &main)) = self.address.first().zip(own.first()) {
            address::check_own(text, main, first)?;
            ensure!(
                self.store.is_none()
                    || own.iter().any(|it| found.iter().any(|other| is_ipv4(it) == is_ipv4(other))),
                "of IPv4 and IPv6, {main} uses one and the network's {first} the other, so its stores could not reach this one; give another --address, or leave out --store"
            );
        }
        let usual = match own.first() {
            _ if own.iter().any(is_ipv4) && !own.iter().all(is_ipv4) => {
                ([0u16; 8], own[0].port()).into()
            }
            Some(&main) => address::local_for(main, main.port()),
            None if self.store.is_some() => {
                address::local_for(first, Config::default().listen.port())
            }
            None => address::local_for(first, 0),
        };
        let mut config = Config {
            home: durable::folder_of(&self.config).into(),
            credential: self.invitation.is_some().then(|| CREDENTIAL.into()),
            listen: self.listen.unwrap_or(usual),
            address: self.address.clone(),
            bootstrap,
            uplink: self.uplink,
            store: self.store.map(|max_bytes| StoreConfig { max_bytes, ..<_>::default() }),
            ..Config::default()
        };
        config.api.listen = self.api;
        config.ledger.gift = self.gift.unwrap_or(config.ledger.gift);
        config.ledger.monthly_traffic =
            self.monthly_traffic.unwrap_or(config.ledger.monthly_traffic);
        let file = self.invitation.as_ref().and_then(|path| path.file_stem()?.to_str());
        let file = file.filter(|name| ledger::is_name(name)).map(Into::into);
        config.ledger.operator = self.operator.clone().or(file);
        config.validate().map_err(|problem| anyhow!(problem))?;
        Ok(config)
    }

    fn ticket(&self, config: &Config, charter: &Charter) -> Option<Found> {
        let (invitation, own) =
            (self.invitation.as_ref()?, address::resolve(config.address.first()?).ok()?);
        let find = |it| first_node::find(it, charter.network(), own, config.bootstrap.is_empty());
        find(durable::folder_of(invitation)).or_else(|| find(Path::new(".")))
    }

    fn admit(&self, invitation: &mut Invitation, node: &NodeId) -> Result<Credential> {
        let known = &mut invitation.bootstrap;
        let new =
            self.address.first().map(Address::to_string).filter(|address| !known.contains(address));
        known.extend(new);
        known.drain(..known.len().saturating_sub(MAX_BOOTSTRAP));
        let credential = match self.index {
            Some(index) => invitation.admit_nth(node, index),
            None => invitation.admit(node),
        };
        credential.ok().context("the invitation has no room for this node; ask for another")
    }
}
