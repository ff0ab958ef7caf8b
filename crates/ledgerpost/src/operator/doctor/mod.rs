//! `ledgerpost doctor`: checks a node from its own machine, whether it runs or not.

mod disk;
mod files;
mod reach;
mod running;

use std::path::Path;

use anyhow::{Result, ensure};
use node::Config;
use serde::Serialize;

use super::print::{self, Format};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    Warn,
    Fail,
}

/// What was seen and, unless all is well, the remedy.
type Finding = (Verdict, String);

#[derive(Serialize)]
struct Check {
    check: &'static str,
    verdict: Verdict,
    detail: String,
}

#[derive(Default, Serialize)]
struct Report {
    checks: Vec<Check>,
}

impl Report {
    /// A check that could not be made has failed.
    fn add(&mut self, check: &'static str, finding: Result<Finding>) {
        let (verdict, detail) =
            finding.unwrap_or_else(|error| (Verdict::Fail, format!("{error:#}")));
        self.checks.push(Check { check, verdict, detail });
    }
}

pub async fn run(Args { format, target }: Args) -> Result<()> {
    ensure!(!target.is_remote(), "doctor looks at a node's files; run it there, with --config");
    let path = target.config_path()?;
    let mut report = Report::default();
    match Config::load(&path) {
        Ok(config) => {
            report.add("config", Ok((Verdict::Ok, path.display().to_string())));
            examine(&mut report, &path, &config, &target).await;
        }
        Err(error) => report.add("config", Err(error)),
    }
    if format.json {
        print::json(&report)?;
    } else {
        print::table(report.checks.iter().map(|Check { check, verdict, detail }| {
            let verdict = match verdict {
                Verdict::Ok => "ok",
                Verdict::Warn => "warn",
                Verdict::Fail => "FAIL",
            };
            [verdict, check, detail].map(str::to_owned)
        }))?;
    }
    let failed = report.checks.iter().filter(|check| check.verdict == Verdict::Fail).count();
    ensure!(failed == 0, "{failed} of {} checks failed", report.checks.len());
    Ok(())
}

async fn examine(report: &mut Report, path: &Path, config: &Config, target: &Target) {
    report.add("permissions", files::permissions(path, config));
    let has_tls = config.api.tls.is_some() || config.api.acme.is_some();
    report.add("api", Ok(files::door(config.api.listen, has_tls)));
    if let Some(irc) = &config.irc {
        report.add("irc", Ok(files::door(irc.listen, has_tls || irc.tls.is_some())));
    }
    report.add("disk", disk::room(config));
    report.add("fsync", disk::fsync(config));
    report.add("buffers", reach::buffers(config.listen));
    let (id, network) = match files::identity(config) {
        Ok((id, network, detail)) => {
            report.add("identity", Ok((Verdict::Ok, detail)));
            (id, network)
        }
        Err(error) => return report.add("identity", Err(error)),
    };
    report.add("files", files::others(config));
    let status = running::status(report, config, target, id).await;
    if let Some(status) = &status {
        report.add("clock", Ok(running::clock(status)));
        report.add("users", Ok(running::users(status)));
    }
    reach::check(report, config, (id, network), status.as_ref());
}
