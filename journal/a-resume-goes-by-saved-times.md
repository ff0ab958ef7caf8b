# A resume goes by the times that the timeline has saved

## The problem

A client that moves to a sibling has no cursor there, only a time. The sibling turned that into a number with samples that it held in memory, and for earlier runs with the dates of messages.
Edits, reactions and deletions have no such dates, so [a restart lost them](a-restarted-sibling-skipped-edits.md). It then left out all that was dated 15 minutes before that time, and with it [the edits of those messages](a-resume-dropped-an-older-messages-edit.md).

## Options

| option | verdict |
|---|---|
| The `resume` holds the network's cursor of each room | On paper: exact, but up to 1,000 rooms with several topics each, in every answer. Release 0.5.0 takes only a time. |
| Save the samples, and give every number since, with no look at dates | On paper. It misses nothing, but a sibling that was off for a day repeats that day. A bot would answer it again. |
| Save the samples, and always leave out what is dated long before | What 0.5.0 did with its samples. It loses a slow clock's message, and one that an unban shows again, though the sibling was never away. |
| **Save the samples, and go by dates only after an absence of over 15 minutes** | Chosen. Otherwise numbers alone repeat 17 minutes at most. |

The table `times` gets a row when the timeline's number has changed, at most every 10 s, and keeps a month. An idle node writes none.
It is in the transaction of the numbers that it names, so a power cut or an old copy takes both.

A rolling upgrade resumes with a time from before the first sample. To begin at the file's start would have every client page through the whole retention at once.
So the upgrade estimates samples from its last 100,000 posts.

## What is left

- A sibling that is back from over 15 minutes away still takes a message whose clock is 15 minutes slow for an old one, in the resumes of its first 17 minutes.
- A deletion that is undone before the sibling has read either gets no number there. The client has only `rebuilt` to tell it to load its pages.
- A bot that began after the repeated messages cannot know them by their ids. That is [the client's to mend](../python/src/ledgerpost/_updates.py).
