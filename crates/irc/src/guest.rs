//! A connection until it has logged in. The password is the user's token.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use chat::Chat;
use door::Seat;
use sessions::Session;
use users::User;

use super::caps::{self, Cap};
use super::input::{Command, Flaw};
use super::output::Output;
use super::{Goodbye, info, numeric};

/// A piece of a SASL response. One of just this length is followed by another.
const SASL_PIECE: usize = 400;
const MAX_SASL: usize = 4 * SASL_PIECE;
const MAX_FAILURES: u32 = 3;
/// A login takes about ten.
const MAX_COMMANDS: u32 = 100;
const NO_TOKEN: &str = "Log in with your token, as the SASL PLAIN password or the server password";

pub struct Guest {
    pub chat: Arc<Chat>,
    seat: Arc<Seat>,
    negotiating: bool,
    sent_nick: bool,
    /// From `USER`. It only tells apart the devices that share a token.
    username: Option<String>,
    password: Option<String>,
    /// The last token that was [looked up](Self::admit), and why it could not be, if so.
    lookup: Option<(String, Option<String>)>,
    /// The response so far, during a SASL exchange.
    sasl: Option<String>,
    account: Option<Arc<User>>,
    failures: u32,
    commands: u32,
}

impl Guest {
    pub fn new(chat: Arc<Chat>, seat: Arc<Seat>) -> Self {
        Self {
            chat,
            seat,
            negotiating: false,
            sent_nick: false,
            username: None,
            password: None,
            lookup: None,
            sasl: None,
            account: None,
            failures: 0,
            commands: 0,
        }
    }

    /// The token that this command shows, or is the last piece of.
    pub fn token_for(&self, command: &Command) -> Option<String> {
        match (&*command.verb, &command.params[..]) {
            ("PASS", [password, ..]) => Some((*password).into()),
            ("AUTHENTICATE", [piece, ..]) if piece.len() < SASL_PIECE => {
                let [_, _, token] = plain(self.sasl.as_ref()?, piece)?;
                Some(token)
            }
            _ => None,
        }
    }

    /// Waits for the node to know that token, which a sibling may have made just now.
    pub async fn admit(&mut self, token: &str) {
        let refusal = self.chat.service.users.admit(token).await.err();
        self.lookup = Some((token.into(), refusal.map(|it| it.message.into())));
    }

    fn user_of(&self, token: &str) -> Result<Arc<User>, String> {
        let refusal = self.lookup.clone().filter(|it| it.0 == token).and_then(|it| it.1);
        self.chat.service.authenticate(token).map_err(|it| refusal.unwrap_or(it.message.into()))
    }

    /// Returns a session once the login is complete.
    pub fn obey(
        &mut self,
        command: &Command,
        out: &mut Output,
    ) -> Result<Option<Session>, Goodbye> {
        self.commands += 1;
        if self.commands > MAX_COMMANDS {
            return Err(NO_TOKEN.into());
        }
        match (&*command.verb, &command.params[..]) {
            // An old client's real name may be in any encoding, and is not used.
            ("USER", [user, _, _, ..]) if command.flaw == Some(Flaw::NotUtf8) => {
                self.username = Some((*user).into())
            }
            (verb, _) if let Some(flaw) = command.flaw => out.reject(verb, flaw),
            ("CAP", params) => {
                let is = |name| params.first().is_some_and(|it| it.eq_ignore_ascii_case(name));
                self.negotiating = (self.negotiating || is("LS") || is("REQ")) && !is("END");
                caps::negotiate(out, params);
            }
            ("AUTHENTICATE", [piece, ..]) => self.authenticate(piece, out)?,
            ("PASS", [password, ..]) => self.password = Some((*password).into()),
            ("NICK", [] | [""]) => out.reply(numeric::NO_NICKNAME_GIVEN, &["No nickname given"]),
            ("NICK", _) => self.sent_nick = true,
            ("USER", [user, _, _, name, ..]) if !name.is_empty() => {
                self.username = Some((*user).into())
            }
            (verb @ ("AUTHENTICATE" | "PASS" | "USER"), _) => out.too_few_params(verb),
            ("PING", params) => info::pong(out, params),
            ("PONG", _) => {}
            _ => out.reply(numeric::NOT_REGISTERED, &["You have not registered"]),
        }
        let complete = self.sent_nick && self.username.is_some() && !self.negotiating;
        complete.then(|| self.register(out)).transpose()
    }

    fn register(&mut self, out: &mut Output) -> Result<Session, Goodbye> {
        if self.sasl.is_some() {
            out.reply(numeric::SASL_ABORTED, &["SASL authentication aborted"]);
        }
        let user = match (self.account.take(), &self.password) {
            (Some(user), _) => Ok(user),
            (None, Some(password)) => self.user_of(password),
            (None, None) => Err(NO_TOKEN.into()),
        };
        let user = user.inspect_err(|cause| out.reply(numeric::PASSWORD_MISMATCH, &[cause]))?;
        out.nick.clone_from(&user.name);
        self.seat.claim(&user)?;
        let mut session = Session::open(self.chat.service.clone(), user)?;
        session.resume_for_client(self.username.as_deref().unwrap_or_default());
        info::welcome(out);
        Ok(session)
    }

    fn authenticate(&mut self, piece: &str, out: &mut Output) -> Result<(), Goodbye> {
        let (code, cause) = match self.sasl.take() {
            _ if self.account.is_some() => (numeric::SASL_ALREADY, "You are logged in".into()),
            _ if !out.caps.has(Cap::Sasl) => (numeric::SASL_FAIL, "Request sasl first".into()),
            _ if piece == "*" => (numeric::SASL_ABORTED, "SASL authentication aborted".into()),
            None if piece.eq_ignore_ascii_case("PLAIN") => {
                self.sasl = Some(String::new());
                out.send_bare("AUTHENTICATE +");
                return Ok(());
            }
            None => {
                // Clients try one mechanism after another, which is no failure.
                out.reply(numeric::SASL_MECHANISMS, &["PLAIN", "are available SASL mechanisms"]);
                out.reply(numeric::SASL_FAIL, &["Use PLAIN"]);
                return Ok(());
            }
            Some(_) if piece.len() > SASL_PIECE => {
                (numeric::SASL_TOO_LONG, "SASL message too long".into())
            }
            Some(start) if start.len() >= MAX_SASL => {
                (numeric::SASL_FAIL, "No token is so long".into())
            }
            Some(start) if piece.len() == SASL_PIECE => {
                self.sasl = Some(start + piece);
                return Ok(());
            }
            Some(start) => match self.check(&start, piece) {
                Ok(user) => {
                    out.nick.clone_from(&user.name);
                    out.reply(
                        numeric::LOGGED_IN,
                        &[&out.source(), &user.name, "You are logged in"],
                    );
                    out.reply(numeric::SASL_SUCCESS, &["SASL authentication successful"]);
                    self.account = Some(user);
                    return Ok(());
                }
                Err(cause) => (numeric::SASL_FAIL, cause),
            },
        };
        out.reply(code, &[&cause]);
        self.failures += 1;
        if self.failures == MAX_FAILURES { Err("Too many failed logins".into()) } else { Ok(()) }
    }

    fn check(&self, start: &str, last: &str) -> Result<Arc<User>, String> {
        let [role, name, token] =
            plain(start, last).ok_or("Expected a PLAIN response in base64")?;
        let user = self.user_of(&token)?;
        if [role, name].iter().all(|it| it.is_empty() || it.eq_ignore_ascii_case(&user.name)) {
            return Ok(user);
        }
        Err(format!("This token belongs to {}; log in with that name", user.name))
    }
}

/// The role, the name and the token of a response, from its `last` piece and those before.
fn plain(start: &str, last: &str) -> Option<[String; 3]> {
    let bytes =
        BASE64_STANDARD.decode([start, if last == "+" { "" } else { last }].concat()).ok()?;
    Vec::from_iter(str::from_utf8(&bytes).ok()?.split('\0').map(String::from)).try_into().ok()
}
