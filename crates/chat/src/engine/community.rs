//! What a community's calls ask of the driver.

use client::invalid;
use rooms::community::Entry;
use rooms::crypto::Secret;
use rooms::record::About;
use rooms::{Account, Action, Founding, Order, Request, RoomId, Rules};
use serde_json::{Value, json};

use super::steps::Step;
use crate::call::Call;
use crate::failure::Failure;
use crate::model::Model;
use crate::view::View;

pub fn step(model: &Model, view: View, call: Call) -> Result<Step, Failure> {
    let open = |name: &str| {
        Ok::<_, Failure>(view.driver.room(view.asker.account, view.find_room(name)?)?.id)
    };
    let (room, order) = match call {
        Call::CreateCommunity { name, description, channels } => {
            let about = About { name, description: description.unwrap_or_default(), open: false };
            let founder = Secret(model.host.random());
            return Ok(Step::Ask(Request::Found(Founding { founder, about, channels })));
        }
        Call::Reports { room, before } => {
            return Ok(Step::Answer(json!(view.reports(view.find_room(&room)?, before)?)));
        }
        Call::AddChannel { room, name, announcements } => {
            (room, Order::AddChannel { name, announcements })
        }
        Call::SetChannel { room, channel, name, announcements, closed } => {
            let id = view.find_channel(view.find_room(&room)?, &channel)?;
            (room, Order::SetChannel { id, name, announcements, closed })
        }
        Call::SetRules { entry: None | Some(Entry::Open), recent: Some(_), .. } => {
            return Err(invalid("recent needs the entry approval or closed").into());
        }
        Call::SetRules { room, entry, recent, slow_mode, max_mentions } => {
            let recent = recent.unwrap_or_default();
            (room, Order::SetRules(Rules { entry, recent, slow_mode, max_mentions }))
        }
        Call::Approve { room, who } => (room, Order::Approve(view.find_accounts(&who)?)),
        Call::TimeOut { room, who, duration } => {
            (room, Order::TimeOut(view.find_account(&who)?, duration))
        }
        Call::Report { room, message } => {
            let id = view.find_visible(open(&room)?, &message)?.message.post.id;
            (room, Order::Report(id))
        }
        Call::Dismiss { room, message } => {
            let id = view.find_message(open(&room)?, &message)?;
            (room, Order::Dismiss(id))
        }
        _ => unreachable!("it is a community's call"),
    };
    Ok(Step::Ask(Request::In(view.find_room(&room)?, Action::Community(order))))
}

/// The founder's key is an account's export, so an import is all that it takes to use it.
pub fn founded(model: &Model, room: RoomId, founder: Secret) -> Value {
    let founder = Account::new(base::Identity::from_seed(founder.0), "Founder".into());
    json!({ "room": room, "founder_key": founder.export(model.driver.network()) })
}
