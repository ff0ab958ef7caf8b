//! `ledgerpost found`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use base::Identity;
use membership::{Charter, Invitation, Topics};
use node::Address;
use node::files::{random, write_json};

use super::first_node;
use super::invitation_file::{InvitationFile, ensure_absent, lock_folder};
use super::print::{safe, say};

#[derive(clap::Args)]
pub struct Args {
    /// The network's name.
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// Where the network's first node will be reached, over UDP. May be repeated.
    #[arg(long, required = true, value_name = "HOST:PORT")]
    bootstrap: Vec<Address>,
    /// How many founders. A topic's copies go under different founders where they can.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    founders: u8,
    /// The folder to write to [default: this one]
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let out = args.out.unwrap_or_default();
    let charter_path = out.join("charter.json");
    let paths: Vec<_> = match args.founders {
        1 => vec![out.join("founder.json")],
        count => (1..=count).map(|n| out.join(format!("founder-{n}.json"))).collect(),
    };
    let ticket_path = out.join(first_node::FILE);
    let folder = durable::folder_of(&charter_path);
    durable::create_folder(folder).with_context(|| format!("cannot create {}", out.display()))?;
    let _lock = lock_folder(folder)?;
    paths.iter().chain([&charter_path, &ticket_path]).try_for_each(|path| ensure_absent(path))?;

    let keys: Vec<_> = paths.iter().map(|_| Identity::from_seed(random())).collect();
    let founders = keys.iter().map(Identity::operator_id).collect();
    let charter = Charter { name: args.name, founders, topics: Topics::Bound };
    // A part of these files founds nothing, and would be in the way of the next try.
    let all = paths.iter().chain([&charter_path, &ticket_path]);
    let unkept: Vec<_> = all.map(tempfile::TempPath::try_from_path).collect::<Result<_, _>>()?;
    write_json(&charter_path, &charter)?;
    for (key, path) in keys.into_iter().zip(&paths) {
        let mut invitation = Invitation::founder(charter.clone(), key)?;
        invitation.bootstrap = args.bootstrap.iter().map(Address::to_string).collect();
        InvitationFile::create(path, invitation)?;
    }
    first_node::write(&ticket_path, charter.network(), args.bootstrap.clone())?;
    unkept.into_iter().try_for_each(|it| it.keep().map(drop))?;

    say!("Founded {}, network {}.", safe(&charter.name), charter.network())?;
    say!("  {}: public; all that a stranger needs to run a relay", charter_path.display())?;
    for path in &paths {
        say!("  {}: secret; a founder's invitation. Back it up", path.display())?;
    }
    say!(
        "  {}: the first node's `join` uses it up. On another machine, delete it and give `join --first`",
        ticket_path.display()
    )?;
    let (founder, first) = (paths[0].display(), &args.bootstrap[0]);
    say!("Next, set up the first node, and invite at least two more operators who store:")?;
    say!("  ledgerpost join {founder} --address {first} --store 100GB")?;
    Ok(say!("  ledgerpost invite NAME --from {founder}")?)
}
