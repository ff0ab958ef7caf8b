//! What a file must be like to be sent.

use client::{Code, Refusal, invalid};
use rooms::file::{File, MAX_CAPTION, MAX_FILE_NAME, MAX_PIECE, MAX_PIECES, MAX_SIZE};
use rooms::record::Content;
use rooms::{AccountId, Action, Label, RecordId};
use serde::{Deserialize, Serialize};

use crate::call::{Attachment, send_key};

/// A piece that a reader may have, at an `offset` in a message's file of `size` bytes.
#[derive(Serialize, Deserialize)]
pub struct Located {
    pub piece: String,
    pub message: RecordId,
    pub size: u64,
    pub offset: u64,
}

pub fn too_large() -> Refusal {
    let megabytes = MAX_SIZE / 1_000_000;
    let limits = format!(
        "a file is at most {megabytes} MB, in up to {MAX_PIECES} pieces of up to {MAX_PIECE} bytes"
    );
    Refusal::new(Code::TooLarge, limits)
}

pub fn check_name(name: &str) -> Result<(), Refusal> {
    File::is_plain_name(name).then_some(()).ok_or_else(|| {
        invalid(format!(
            "a file's name is 1 to {MAX_FILE_NAME} bytes, with no slash or control character"
        ))
    })
}

impl Attachment {
    pub(super) fn action(
        &self,
        answers: Option<(RecordId, AccountId)>,
        label: Label,
    ) -> Result<Action, Refusal> {
        let parse = |receipt: &String| receipt.parse().map_err(invalid);
        let file = Box::new(File {
            name: self.name.clone(),
            pieces: self.pieces.iter().map(parse).collect::<Result<_, _>>()?,
            preview: self.preview.as_ref().map(parse).transpose()?,
        });
        let (text, key) =
            (self.text.clone().unwrap_or_default(), send_key(self.key.clone(), self.failovers)?);
        check_name(&file.name)?;
        if !file.is_small_enough() {
            Err(too_large())
        } else if text.len() > MAX_CAPTION {
            Err(Refusal::new(
                Code::TooLarge,
                format!("a file's text is at most {MAX_CAPTION} bytes"),
            ))
        } else {
            Ok(Action::Send { content: Content::File { file, text, answers }, label, key })
        }
    }
}
