//! `ledgerpost import`.

use std::collections::BTreeMap;
use std::io::ErrorKind::{InvalidData, NotFound};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base::{Record, Stamp, TopicId, codec};
use client::{Endpoint, Error};
use futures_util::{StreamExt, stream};
use mesh::{Imported, MAX_IMPORT};
use store::{FileDisk, Gap};
use tokio::sync::mpsc;

use super::print::say;
use super::target::Target;

/// Records are read in portions of this many bytes, and grouped by their topics within each.
const PORTION: usize = 32 << 20;
/// A request ends once it has this many bytes.
const REQUEST: usize = 256 << 10;
const REQUESTS_AT_ONCE: usize = 8;
/// A request is repeated until it has added nothing for this long.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(500);

/// A record, and when it was stored.
type Dated = (Record, Stamp);

#[derive(clap::Args)]
pub struct Args {
    /// The data folder of a stopped store of this network. It is only read.
    data_dir: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { data_dir, target }: Args) -> Result<()> {
    let config = target.local_config()?;
    let log = data_dir.join(node::LOG_FOLDER);
    ensure!(log.is_dir(), "{} has no log; give a store's data folder", data_dir.display());
    let network = |data: &Path| {
        let label = data.join(node::NETWORK_LABEL);
        match durable::read_text(&label) {
            Err(error) if matches!(error.kind(), NotFound | InvalidData) => Ok(None),
            text => text.map(Some).with_context(|| format!("cannot read {}", label.display())),
        }
    };
    let networks = network(&data_dir)?.zip(network(&config.resolve(&config.data))?);
    let is_ours = networks.is_none_or(|(theirs, ours)| theirs.trim() == ours.trim());
    ensure!(is_ours, "{} holds the data of another network", data_dir.display());

    let endpoint = &target.endpoint()?;
    let status = endpoint.status().await?;
    let retention = status.store.and_then(|it| it["retention_seconds"].as_u64());
    let retention = retention.context("this node stores nothing; run this on a store")?;
    let now = Stamp(std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64);
    // This machine's clock must not make a message expire. In doubt the keepers judge by its date.
    let ahead = status.clock_ahead_seconds.map(|it| Duration::from_secs_f64(it.max(0.0)));
    let horizon = ahead.map_or(Stamp(0), |ahead| now - ahead - Duration::from_secs(retention));

    let (sender, mut records) = mpsc::channel(MAX_IMPORT);
    let reader = std::thread::spawn(move || {
        let send = |record: Record, stored_at: Stamp| {
            if stored_at >= horizon
                && !record.topic().is_contents()
                && !record.topic().is_watchers()
            {
                _ = sender.blocking_send((record, stored_at));
            }
        };
        anyhow::Ok(store::list_records(&FileDisk::read_only(&log)?, send)?)
    });
    let (mut found, mut total) = (0, Imported::default());
    while let Some(requests) = next_portion(&mut records).await {
        found += requests.iter().map(Vec::len).sum::<usize>();
        let requests = stream::iter(requests).map(|records| import(endpoint, records));
        let mut answers = requests.buffer_unordered(REQUESTS_AT_ONCE);
        while let Some(Imported { added, lacking }) = answers.next().await.transpose()? {
            total = Imported { added: total.added + added, lacking: total.lacking + lacking };
        }
        eprintln!("{found} messages read, {} added", total.added);
    }
    let read = reader.join().expect("reading does not panic");
    let gaps = read.with_context(|| format!("cannot read {}", data_dir.display()))?;
    gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
    ensure!(
        total.lacking == 0,
        "keepers did not take {} messages; keep the folder, check this store's allowance in \
         `ledgerpost status` and that the stores have room, and run this again",
        total.lacking
    );
    ensure!(
        gaps.iter().all(|gap| matches!(gap, Gap::Torn(..))),
        "{} is damaged or cannot all be read, so messages may have been left out. The network holds \
         the {found} that were read, of which {} were added. Keep the folder, mend its disk or copy \
         it again, and run this again",
        data_dir.display(),
        total.added
    );
    if !gaps.is_empty() {
        return Ok(say!(
            "The network holds the {found} unexpired messages that are whole; {} were added. Unless \
             that store crashed or lost power, this copy is cut short: copy the folder again.",
            total.added
        )?);
    }
    Ok(say!("The network holds all {found} unexpired messages; {} were added.", total.added)?)
}

async fn next_portion(records: &mut mpsc::Receiver<Dated>) -> Option<Vec<Vec<Dated>>> {
    let mut filling = BTreeMap::<[TopicId; 2], (usize, Vec<Dated>)>::new();
    let (mut requests, mut read) = (Vec::new(), 0);
    while read < PORTION
        && let Some((record, date)) = records.recv().await
    {
        let home = record.out_of_chapter().map_or(record.topic(), |it| it.topic());
        let request = filling.entry([record.topic(), home]).or_default();
        read += record.bytes().len();
        request.0 += record.bytes().len();
        request.1.push((record, date));
        if request.0 >= REQUEST || request.1.len() == MAX_IMPORT {
            requests.push(std::mem::take(request).1);
        }
    }
    requests.extend(filling.into_values().map(|it| it.1).filter(|it| !it.is_empty()));
    (read > 0).then_some(requests)
}

async fn import(endpoint: &Endpoint, records: Vec<Dated>) -> Result<Imported> {
    let (body, mut added, mut advanced) = (codec::encode(&records), 0, Instant::now());
    let (mut lacked, mut lacking) = (0usize, records.len());
    loop {
        let is_patient = advanced.elapsed() < PATIENCE;
        match endpoint.import::<Imported>(body.clone()).await {
            // Keepers take an expired message and do not keep it, so each step would carry it again.
            Ok(step) if step.lacking >= lacking && step.added > 0 => {
                let kept = lacked.saturating_sub(step.lacking + step.added);
                let mut total = Imported { added: kept, lacking: 0 };
                for half in records.chunks(records.len().div_ceil(2)) {
                    let half = Box::pin(import(endpoint, half.to_vec())).await?;
                    total.added += half.added;
                    total.lacking += half.lacking;
                }
                return Ok(total);
            }
            Ok(step) if step.lacking > 0 && step.added > 0 => {
                lacked = lacked.max(step.lacking + step.added);
                (added, lacking, advanced) = (added + step.added, step.lacking, Instant::now())
            }
            Ok(step) if step.lacking == 0 || !is_patient => {
                return Ok(Imported { added: added + step.added, ..step });
            }
            Ok(_) => tokio::time::sleep(PAUSE).await,
            Err(Error::Refused(why)) if why.code.is_temporary() && is_patient => {
                tokio::time::sleep(PAUSE).await
            }
            Err(error) => return Err(error.into()),
        }
    }
}
