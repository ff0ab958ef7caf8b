//! Commands that need nothing from the network. Clients send most of them unasked.

use ::client::Refusal;

use super::channels::{self, Channels, MAX_CHANNELS};
use super::client::Client;
use super::history::MAX_MESSAGES;
use super::names::{self, MAX_CHANNEL, MAX_NICK};
use super::output::Output;
use super::{caps, numeric, rooms};

const VERSION: &str = concat!("ledgerpost-", env!("CARGO_PKG_VERSION"));
const MOTD: [&str; 3] = [
    "Channels are shared by the whole network. Anyone who knows a channel's name can read it. \
     For rooms with members and moderators: /msg RoomServ help",
    "Nobody sees who is in a #channel. There, a nick like ada|1f2e3d4c is ada of node 1f2e3d4c.",
    "To read what you missed: /quote CHATHISTORY LATEST #channel * 50",
];
const ONLY_ROOMS: &str = "That takes a room: /msg RoomServ create NAME";
const HELP: [&str; 11] = [
    "JOIN #channel, JOIN &LINK, or JOIN &room when you are invited",
    "PRIVMSG TARGET :TEXT writes to a channel, a room or a nick, who must first accept",
    "NOTICE TARGET :TEXT does the same, for programs",
    "CHATHISTORY LATEST TARGET * 50 shows what you missed",
    "MARKREAD TARGET timestamp=TIME says how far you have read",
    "NAMES &room lists its members, with @ for moderators and owners",
    "TOPIC &room :TEXT sets its description, if you own it",
    "INVITE NICK &room invites somebody, and INVITE alone lists your invitations",
    "KICK &room NICK removes a member",
    "MODE &room +b NICK bans, +o NICK makes a moderator, and b lists the bans",
    "REDACT TARGET MSGID deletes a message in a room or to a nick",
];

pub fn welcome(out: &mut Output) {
    let server = out.server.clone();
    out.reply(numeric::WELCOME, &[&format!("Welcome to Ledgerpost, {}", out.nick)]);
    out.reply(numeric::YOUR_HOST, &[&format!("Your host is {server}, running {VERSION}")]);
    out.reply(numeric::CREATED, &[&format!("This is node {}", out.node)]);
    out.reply(numeric::MY_INFO, &[&server, VERSION, "i", "bimnot"]);
    let support = format!(
        "CASEMAPPING=ascii CHANLIMIT=#:{MAX_CHANNELS} CHANMODES=b,,,imnt CHANNELLEN={MAX_CHANNEL} \
         CHANTYPES=#& CHATHISTORY={MAX_MESSAGES} CLIENTTAGDENY=* MSGREFTYPES=msgid,timestamp \
         NETWORK=Ledgerpost NICKLEN={MAX_NICK} PREFIX=(o)@ TARGMAX=JOIN:,PART:,PRIVMSG:1,NOTICE:1 \
         UTF8ONLY"
    );
    let tokens: Vec<_> = support.split(' ').chain(["are supported by this server"]).collect();
    out.reply(numeric::I_SUPPORT, &tokens);
    motd(out);
    out.reply(numeric::USER_MODE_IS, &["+i"]);
}

pub fn pong(out: &mut Output, params: &[&str]) {
    match params.first() {
        Some(token) => out.send("PONG", &[&out.server.clone(), token]),
        None => out.reply(numeric::NO_ORIGIN, &["No origin specified"]),
    }
}

pub fn answer(verb: &str, params: &[&str], client: &Client, out: &mut Output) {
    let (nick, channels) = (out.nick.clone(), &client.channels);
    match (verb, params) {
        ("PING", _) => pong(out, params),
        ("PONG" | "TAGMSG", _) => {}
        ("CAP", _) => caps::negotiate(out, params),
        ("MOTD", _) => motd(out),
        ("NICK", [] | [""]) => out.reply(numeric::NO_NICKNAME_GIVEN, &["No nickname given"]),
        ("NICK", [wanted, ..]) if *wanted == nick => {}
        ("NICK", _) => out.reply(numeric::NO_NICK_CHANGE, &["Your nick is your user's name"]),
        ("PASS" | "USER", _) => out.reply(numeric::ALREADY_REGISTERED, &["You are logged in"]),
        ("AUTHENTICATE", _) => out.reply(numeric::SASL_ALREADY, &["You are logged in"]),
        ("AWAY", [] | [""]) => out.reply(numeric::UNAWAY, &["You are back"]),
        ("AWAY", _) => out.reply(numeric::NOW_AWAY, &["You are away, though nobody is told"]),
        ("NAMES", []) => channels::names("*", false, out),
        ("NAMES", [list, ..]) => {
            list.split(',').for_each(|it| match it.starts_with(rooms::PREFIX) {
                true => rooms::refuse_in_list(it, out),
                false => channels::names(it, channels.find(it).is_some(), out),
            });
        }
        ("WHO", [mask, ..]) => who(mask, channels, out),
        ("WHOIS", [.., target]) => {
            out.reply(numeric::NO_SUCH_NICK, &[target, "Name one nick"]);
            out.reply(numeric::END_OF_WHOIS, &[target, "End of WHOIS list"]);
        }
        ("WHOWAS", [target, ..]) => {
            out.reply(numeric::WAS_NO_SUCH_NICK, &[target, "No record of visits is kept"]);
            out.reply(numeric::END_OF_WHOWAS, &[target, "End of WHOWAS"]);
        }
        ("OPER", [_, _, ..]) => {
            out.reply(numeric::NO_OPER_HOST, &["A node is run through its API"])
        }
        ("HELP" | "HELPOP", _) => help(params.first().copied(), out),
        ("INVITE", []) => {
            refuse_without_rooms(verb, client.rooms.unknown(), out);
            client.rooms.invitations().for_each(|it| out.reply(numeric::INVITE_LIST, &[&it]));
            out.reply(numeric::END_OF_INVITE_LIST, &["End of INVITE list"]);
        }
        ("REDACT", [name, _, ..]) => out.fail(verb, "INVALID_TARGET", &[name, ONLY_ROOMS]),
        ("MODE", [target, modes @ ..]) => mode(target, modes, out),
        ("TOPIC", [name]) => out.reply(numeric::NO_TOPIC, &[name, "No topic is set"]),
        ("TOPIC" | "KICK", [name, _, ..]) | ("INVITE", [_, name, ..]) => no_operators(name, out),
        ("JOIN" | "PART" | "WHO" | "WHOIS" | "MODE" | "TOPIC" | "KICK", _)
        | ("INVITE" | "REDACT" | "WHOWAS" | "OPER", _) => out.too_few_params(verb),
        _ => out.reply(numeric::UNKNOWN_COMMAND, &[verb, "Unknown command"]),
    }
}

fn motd(out: &mut Output) {
    out.reply(numeric::MOTD_START, &["- Message of the day -"]);
    MOTD.iter().for_each(|line| out.reply(numeric::MOTD, &[&format!("- {line}")]));
    out.reply(numeric::END_OF_MOTD, &["End of MOTD"]);
}

fn help(wanted: Option<&str>, out: &mut Output) {
    let subject = wanted.unwrap_or("*");
    let start = wanted.map(|it| it.to_ascii_uppercase() + " ").unwrap_or_default();
    let lines: Vec<_> = HELP.into_iter().filter(|it| it.starts_with(&start)).collect();
    if lines.is_empty() {
        return out.reply(numeric::HELP_NOT_FOUND, &[subject, "HELP alone lists the commands"]);
    }
    out.reply(
        numeric::HELP_START,
        &[subject, "A #channel is open to all, and a &room has members"],
    );
    lines.iter().for_each(|line| out.reply(numeric::HELP_TEXT, &[subject, line]));
    out.reply(numeric::END_OF_HELP, &[subject, "For all else: /msg RoomServ help"]);
}

/// Returns whether it did. The list's end must still follow, since clients wait for that.
fn refuse_without_rooms(verb: &str, refusal: Option<&Refusal>, out: &mut Output) -> bool {
    refusal.inspect(|it| out.reply(numeric::TRY_AGAIN, &[verb, &it.to_string()])).is_some()
}

/// With a `refusal`, the rooms' members could not be counted.
pub fn list(
    wanted: Option<&str>,
    channels: Vec<String>,
    rooms: &rooms::Rooms,
    refusal: Option<Refusal>,
    out: &mut Output,
) {
    let needs_rooms = wanted.is_none_or(|it| it.contains(rooms::PREFIX));
    let is_refused =
        needs_rooms && refuse_without_rooms("LIST", rooms.unknown().or(refusal.as_ref()), out);
    let channels = channels.iter().map(|name| (&**name, 1, ""));
    for (name, count, topic) in channels.chain(rooms.list()).filter(|_| !is_refused) {
        if wanted.is_none_or(|list| list.split(',').any(|it| it.eq_ignore_ascii_case(name))) {
            out.reply(numeric::LIST, &[name, &count.to_string(), topic]);
        }
    }
    out.reply(numeric::LIST_END, &["Only channels that you are in can be listed"]);
}

fn who(mask: &str, channels: &Channels, out: &mut Output) {
    let (nick, host, server) = (out.nick.clone(), names::host(&out.node), out.server.clone());
    let channel = channels.find(mask).map(|channel| channel.name());
    if let Some(channel) = channel.or(mask.eq_ignore_ascii_case(&nick).then_some("*")) {
        let row = [channel, &nick, &host, &server, &nick, "H", &format!("0 {nick}")];
        out.reply(numeric::WHO_REPLY, &row);
    }
    out.reply(numeric::END_OF_WHO, &[mask, "End of WHO list"]);
}

/// Every user is invisible, and nobody can set a channel's topic.
fn mode(target: &str, modes: &[&str], out: &mut Output) {
    match (target.starts_with(['#', '&']), modes) {
        (true, []) => out.reply(numeric::CHANNEL_MODE_IS, &[target, "+t"]),
        (true, ["b" | "+b"]) => out.reply(numeric::END_OF_BAN_LIST, &[target, "End of ban list"]),
        (true, _) => no_operators(target, out),
        (false, _) if !target.eq_ignore_ascii_case(&out.nick) => {
            out.reply(numeric::USERS_DONT_MATCH, &["Other users cannot be looked up"]);
        }
        (false, [] | ["+i"]) => out.reply(numeric::USER_MODE_IS, &["+i"]),
        (false, _) => out.reply(numeric::UNKNOWN_USER_MODE, &["Modes cannot be changed"]),
    }
}

fn no_operators(channel: &str, out: &mut Output) {
    out.reply(numeric::OPERATOR_NEEDED, &[channel, ONLY_ROOMS]);
}
