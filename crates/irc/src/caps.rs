//! Capability negotiation.

use super::numeric;
use super::output::Output;

#[derive(Clone, Copy)]
pub enum Cap {
    Batch,
    /// Nothing to do, since the offer never changes.
    Notify,
    ChatHistory,
    EchoMessage,
    LabeledResponse,
    MessageTags,
    /// Nothing to do, since there is one prefix.
    MultiPrefix,
    ReadMarker,
    Redaction,
    Sasl,
    ServerTime,
    StandardReplies,
    UserhostInNames,
}

const OFFERED: [(Cap, &str); 13] = [
    (Cap::Batch, "batch"),
    (Cap::Notify, "cap-notify"),
    (Cap::ChatHistory, "draft/chathistory"),
    (Cap::Redaction, "draft/message-redaction"),
    (Cap::ReadMarker, "draft/read-marker"),
    (Cap::EchoMessage, "echo-message"),
    (Cap::LabeledResponse, "labeled-response"),
    (Cap::MessageTags, "message-tags"),
    (Cap::MultiPrefix, "multi-prefix"),
    (Cap::Sasl, "sasl"),
    (Cap::ServerTime, "server-time"),
    (Cap::StandardReplies, "standard-replies"),
    (Cap::UserhostInNames, "userhost-in-names"),
];

/// The capabilities that a client has enabled.
#[derive(Clone, Copy, Default)]
pub struct Caps {
    bits: u16,
    /// The client has asked for version 302, which turns `cap-notify` on for good.
    modern: bool,
}

impl Caps {
    pub fn has(self, cap: Cap) -> bool {
        self.bits & 1 << cap as u8 != 0 || (self.modern && matches!(cap, Cap::Notify))
    }

    /// A client that waits to hear what became of its commands is new enough to know `FAIL`.
    pub fn knows_fail(self) -> bool {
        [
            Cap::StandardReplies,
            Cap::LabeledResponse,
            Cap::EchoMessage,
            Cap::ChatHistory,
            Cap::ReadMarker,
            Cap::Redaction,
        ]
        .into_iter()
        .any(|cap| self.has(cap))
    }

    /// `None` unless all of `request` can be granted.
    fn changed(self, request: &str) -> Option<Self> {
        request.split_ascii_whitespace().try_fold(self, |Self { bits, modern }, word| {
            let name = word.strip_prefix('-').unwrap_or(word);
            let &(cap, _) = OFFERED.iter().find(|offer| offer.1 == name)?;
            let (bit, wanted) = (1 << cap as u8, name == word);
            let changed = Self { bits: if wanted { bits | bit } else { bits & !bit }, modern };
            (changed.has(cap) == wanted).then_some(changed)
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
            out.caps.modern |= with_values;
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
