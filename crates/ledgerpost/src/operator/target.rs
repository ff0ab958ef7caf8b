//! Finds the node that a command is for.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::{Client, Endpoint};
use lab::cluster::Manifest;
use node::Config;

use super::address::on_this_machine;

/// The config that the Debian package's service runs.
pub const SERVICE_CONFIG: &str = "/var/lib/ledgerpost/node.toml";
/// Where a config is sought when none is named.
const USUAL_CONFIGS: [&str; 2] = ["node.toml", SERVICE_CONFIG];

/// A flag always beats the environment, which is why the parser does not read the variables.
#[derive(clap::Args)]
#[command(next_help_heading = "Which node")]
pub struct Target {
    /// The node's config [env: LEDGERPOST_CONFIG] [default: node.toml, then the package's]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
    /// The node's API, with the token in LEDGERPOST_TOKEN or --token-file [env: LEDGERPOST_API]
    #[arg(long, value_name = "URL", global = true)]
    api: Option<String>,
    /// A file that holds the token to use.
    #[arg(long, value_name = "FILE", global = true)]
    token_file: Option<PathBuf>,
    /// The folder of a local cluster.
    #[arg(long, value_name = "FOLDER", global = true, conflicts_with_all = ["config", "api"])]
    dir: Option<PathBuf>,
    /// A node of that cluster [default: n0]
    #[arg(long, value_name = "NAME", global = true, requires = "dir")]
    node: Option<String>,
}

impl Target {
    pub async fn client(&self) -> Result<Client> {
        Ok(Client::connect(self.endpoint()?).await?)
    }

    pub fn endpoint(&self) -> Result<Endpoint> {
        let token = self.token_file.as_deref().map(read_token).transpose()?;
        let names_config = self.config.is_some() || self.dir.is_some();
        let api = self.api.clone().or_else(|| variable("LEDGERPOST_API").filter(|_| !names_config));
        if let Some(api) = api.as_ref().filter(|_| !names_config) {
            // A config's token is never sent to an address that was not given along with it.
            let token = token.or_else(|| variable("LEDGERPOST_TOKEN"));
            let token = token.context("set LEDGERPOST_TOKEN, or give --token-file")?;
            return super::sibling_cache::endpoint(api, &token);
        }
        let config = Config::load(&self.config_path()?)?;
        let token = token.map_or_else(|| admin_token(&config), Ok)?;
        let token = users::token_with_pass(token, &config.resolve(&config.data));
        match api {
            Some(api) => Ok(Endpoint::new(&api, &token)?),
            None => self.local_endpoint(&config, &token),
        }
    }

    /// For a call that needs no token, so that an address is enough.
    /// The node that its `link` names comes after the flags, and before the environment.
    pub fn guest(&self, link: &str) -> Result<Endpoint> {
        let linked = link.trim().split_once('#').map(|it| it.0).filter(|it| it.contains("://"));
        let api =
            self.api.clone().or(linked.map(Into::into)).or_else(|| variable("LEDGERPOST_API"));
        match api.filter(|_| self.config.is_none() && self.dir.is_none()) {
            Some(api) => Ok(Endpoint::new(&api, "none")?),
            None => self.endpoint(),
        }
    }

    fn local_endpoint(&self, config: &Config, token: &str) -> Result<Endpoint> {
        let address = on_this_machine(config.api.listen);
        let port = address.port();
        ensure!(
            port != 0,
            "api.listen has no fixed port; {}, with the one in the node's log",
            self.advice_to_name("URL")
        );
        ensure!(config.api.tls.is_none(), "this API uses TLS; {}", self.advice_for_tls(port));
        let url = match &config.api.acme {
            Some(acme) => format!("https://{}:{port}", acme.domains[0]),
            None => format!("http://{address}"),
        };
        Ok(Endpoint::new(&url, token)?.with_address(address))
    }

    pub fn advice_for_tls(&self, port: u16) -> String {
        let advice = self.advice_to_name(&format!("https://NAME:{port}"));
        format!("{advice}, with the name in its certificate")
    }

    /// With `--api` no config is sought, so one that was found must be named too.
    fn advice_to_name(&self, url: &str) -> String {
        match self.config_path() {
            Ok(path) if self.config.is_none() && self.dir.is_none() => {
                format!("add --config {} --api {url}", path.display())
            }
            _ => format!("add --api {url}"),
        }
    }

    pub fn config_path(&self) -> Result<PathBuf> {
        if let Some(dir) = &self.dir {
            let mut cluster = Manifest::load(dir)?;
            let index = cluster.find(self.node.as_deref().unwrap_or("n0"))?;
            return Ok(cluster.nodes.swap_remove(index).config);
        }
        config_path(self.config.clone())
    }

    /// For a command that works on the node's files.
    pub fn local_config(&self) -> Result<Config> {
        ensure!(!self.is_remote(), "this needs the node's files; give --config");
        Config::load(&self.config_path()?)
    }

    pub fn names_api(&self) -> bool {
        self.api.is_some()
    }

    /// Whether an API is named, and no flag names a config.
    pub fn is_remote(&self) -> bool {
        let has_api = self.api.is_some() || variable("LEDGERPOST_API").is_some();
        has_api && self.config.is_none() && self.dir.is_none()
    }
}

pub fn config_path(given: Option<PathBuf>) -> Result<PathBuf> {
    // One that cannot be looked at is taken, so that the error says why.
    let usual = || USUAL_CONFIGS.iter().find(|it| Path::new(it).try_exists().unwrap_or(true));
    let named = given.or_else(|| Some(variable("LEDGERPOST_CONFIG")?.into()));
    let path = named.or_else(|| Some(usual()?.into()));
    path.context("there is no node.toml here; name a node with --config, --api or --dir")
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn admin_token(config: &Config) -> Result<String> {
    match &config.api.token {
        Some(token) => Ok(token.0.clone()),
        None => read_token(&config.resolve(&config.api.token_file)),
    }
}

fn read_token(path: &Path) -> Result<String> {
    let token = node::files::read_text(path)?.trim().to_owned();
    ensure!(!token.is_empty(), "{} is empty, and should hold a token", path.display());
    Ok(token)
}
