# A hook dropped most of a Slack message (N84)

**Found by** a tester, a model.

**How it showed.** A hook answered `ok` to a section's `fields`, a `context` and an attachment's `fields` and `title_link`, and showed none of them. An attachment with only `fields` or `blocks`, or a `rich_text` block, got `400` "give a text, blocks or attachments".

**Cause.** It read a block's `text.text` and four fields of an attachment, and skipped all else. A message with a `text` lost all its blocks, since that was taken to stand in for them. In Slack it is the other way round.

**Fix.** `front/slack.rs` walks every kind of block, element and attachment that Slack documents for messages, and puts each address beside its label. Any other kind, and a `file`, which is only an id at Slack's, gets a `400` that names it.

**Tests.** `hook_drops_slacks_fields`, and those in `slack.rs`.

**Cost.** Messages are longer, and one with an unknown block is now refused though it has a `text`. Colours, icons and an attachment's `ts` are still left out. The kinds come from Slack's reference and its SDK's types; no real sender was tried.

**Another design,** to show every string but for a list of known ids, needs no refusal. It was not built: JSON's keys have no order of reading, and a new id would be shown as words.
