//! Capability negotiation.

use super::numeric;
use super::output::Output;

#[derive(Clone, Copy)]
pub enum Cap {
    Batch,
    ChatHistory,
    EchoMessage,
    LabeledResponse,
    MessageTags,
    Sasl,
    ServerTime,
    StandardReplies,
}

const OFFERED: [(Cap, &str); 8] = [
    (Cap::Batch, "batch"),
    (Cap::ChatHistory, "draft/chathistory"),
    (Cap::EchoMessage, "echo-message"),
    (Cap::LabeledResponse, "labeled-response"),
    (Cap::MessageTags, "message-tags"),
    (Cap::Sasl, "sasl"),
    (Cap::ServerTime, "server-time"),
    (Cap::StandardReplies, "standard-replies"),
];

/// The capabilities that a client has enabled.
#[derive(Clone, Copy, Default)]
pub struct Caps(u8);

impl Caps {
    pub fn has(self, cap: Cap) -> bool {
        self.0 & 1 << cap as u8 != 0
    }

    /// A client that waits to hear what became of its commands is new enough to know `FAIL`.
    pub fn knows_fail(self) -> bool {
        [Cap::StandardReplies, Cap::LabeledResponse, Cap::EchoMessage, Cap::ChatHistory]
            .into_iter()
            .any(|cap| self.has(cap))
    }

    /// `None` unless all of `request` can be granted.
    fn changed(self, request: &str) -> Option<Self> {
        request.split_ascii_whitespace().try_fold(self, |Self(bits), word| {
            let name = word.strip_prefix('-').unwrap_or(word);
            let bit = 1 << OFFERED.iter().find(|offer| offer.1 == name)?.0 as u8;
            Some(Self(if name == word { bits | bit } else { bits & !bit }))
        })
    }
}

/// Answers `CAP`.
pub fn negotiate(out: &mut Output, params: &[&str]) {
    let Some(subcommand) = params.first() else { return out.too_few_params("CAP") };
    let argument = params.get(1).copied().unwrap_or_default();
    match &*subcommand.to_ascii_uppercase() {
        "LS" => {
            let with_values = argument.parse::<u32>().is_ok_and(|version| version >= 302);
            let names = OFFERED.map(|(cap, name)| match cap {
                Cap::Sasl if with_values => "sasl=PLAIN",
                _ => name,
            });
            out.reply("CAP", &["LS", &names.join(" ")]);
        }
        "LIST" => {
            let enabled = OFFERED.into_iter().filter(|&(cap, _)| out.caps.has(cap));
            let names: Vec<_> = enabled.map(|(_, name)| name).collect();
            out.reply("CAP", &["LIST", &names.join(" ")]);
        }
        "REQ" => {
            let changed = out.caps.changed(argument);
            out.reply("CAP", &[if changed.is_some() { "ACK" } else { "NAK" }, argument]);
            out.caps = changed.unwrap_or(out.caps);
        }
        "END" => {}
        _ => out.reply(numeric::INVALID_CAP_COMMAND, &[subcommand, "Use LS, LIST, REQ or END"]),
    }
}
