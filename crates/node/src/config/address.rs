//! Nodes' addresses as people write them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// `HOST:PORT`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl Address {
    /// `None` for a name.
    pub fn literal(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    /// What it stands for now. Those that more machines can reach come first.
    pub fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        let mut found: Vec<_> = self.0.to_socket_addrs()?.filter(is_dialable).collect();
        found.sort_by_key(|it| (it.ip().is_loopback(), mesh::is_private(it.ip()), *it));
        found.dedup();
        if found.is_empty() { Err(io::Error::other("it has no address")) } else { Ok(found) }
    }

    /// Whether loopback is meant, if that is what it stands for. Many machines give their own name so.
    pub fn may_be_loopback(&self) -> bool {
        let host = self.0.rsplit_once(':').map_or("", |(host, _)| host).to_ascii_lowercase();
        self.literal().is_some() || host.rsplit('.').next() == Some("localhost")
    }
}

fn is_dialable(address: &SocketAddr) -> bool {
    address.port() != 0 && !address.ip().is_unspecified()
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_name = |(host, port): (&str, &str)| {
            port.parse::<u16>().is_ok_and(|port| port != 0)
                && host.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
                && !host.chars().all(|it| it.is_ascii_digit() || it == '.')
        };
        match text.parse() {
            Ok(literal) if is_dialable(&literal) => Ok(Self(text.into())),
            Err(_) if text.rsplit_once(':').is_some_and(is_name) => Ok(Self(text.into())),
            _ => Err("expected a HOST:PORT that others can dial, such as chat.example:7701"),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A list, of which one alone needs no brackets.
pub mod one_or_more {
    use super::*;

    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a HOST:PORT in quotes, or a list of them")]
    enum Written {
        One(String),
        More(Vec<String>),
    }

    pub fn serialize<S: Serializer>(all: &[Address], to: S) -> Result<S::Ok, S::Error> {
        if let [one] = all { one.serialize(to) } else { all.serialize(to) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Address>, D::Error> {
        let texts = match Written::deserialize(from)? {
            Written::One(text) => vec![text],
            Written::More(texts) => texts,
        };
        texts.iter().map(|it| it.parse().map_err(serde::de::Error::custom)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        for good in ["chat.example:7701", "127.0.0.1:1", "[::1]:7701", "store7:1"] {
            assert!(good.parse::<Address>().is_ok(), "{good}");
        }
        for bad in [
            "",
            "chat.example",
            ":7701",
            "a:0",
            "a:65536",
            "0.0.0.0:1",
            "udp://a:1",
            "1.2.3:1",
            "::1:1",
            "a b:1",
        ] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
