# A wire that can grow

## The problem

Each of three releases had to be installed everywhere at once. With three of five stores upgraded, all five answered `503`.
Frames were plain postcard, one after another in a batch. Postcard marks no ends, so one unknown variant or field lost the
rest of the batch, and the link was closed. The same went for one unknown record among those of the directory.

## Options for frames

Only the last was built. The costs of the others are counted from their formats, not measured.

| option | cost | why not |
|---|---|---|
| protobuf or CBOR, with a tag on each field | a byte or more a field | Every wire type is rewritten. Many are also stored or signed, and would need two encodings |
| a codec that gives every struct and variant a length | about a byte each, five or more in a `Done` | Also two encodings of one type, and a relay would silently drop fields from under a signature |
| a version for each link, and old encoders kept | none on the wire | A branch for each change, for ever, and a relay must translate |
| **a length on the frame, and on chosen values within it** | 1 byte a frame under 128 bytes, 2 under 16 KiB; as much again for a request's work, a question, a stream's item, and a replica's question, reply or news | |

A small deserializer reads the outermost fields of such a value, and ends their list where the bytes end. Serde's own
`#[serde(default)]` then does the rest. It follows variants with one unnamed field, so most notes grow with no length of their own.
No stored or signed type changed. The length takes one more counting pass at each level; its CPU cost was not measured.

The first idea for missing fields was to feed zeros past the end, which read as `None`, `false` and empty. It was dropped on paper:
a frame cut off in a list would be filled in, and a peer could make large values of few bytes.

A frame that is delimited but does not decode is skipped, whether it is new or nonsense. Postcard gives the same error for an unknown
variant and a failed check, and nonsense costs no more than a ping. A broken length still ends the link.

## Requests

A relay builds a new request at each hop, so only the *work* goes from end to end. `Bundle` and `Read` keep up to 256 unknown bytes.
The lock covers them, or a relay could strip a field and still be paid. An unknown question is relayed whole.
An unknown kind of *work* is skipped, since a relay could neither route nor price it; that needs an ability.
An unknown cause of refusal reads as a busy relay. Skipping that frame would have turned a quick refusal into a wait of 5 s.

## The directory

Keeping an unknown record as opaque bytes does not work: a node must check its signature and know which record it replaces, or
anybody can fill the directory. So there is one last sort of record, the attribute, whose signer, kind and sequence every release can read.
16 kinds of 1 KiB bound it for each serial. A record that an operator signs, or that merges as revocations do, cannot be added this way.

A store's abilities are attribute 0. An empty set takes no record, since one for each store, with its credential, would about double the directory.
For the same reason the release's number is only in the hello.

## Golden bytes

Samples written by hand would have to change with each added field, which is just when they should not. So the files hold bytes
and their meaning, and the test lets a value gain fields but not lose or change one. The samples come from decoding seeded noise.
Plain noise gave 251 frames and not one `Request`, whose nested lengths never fitted. Hence the few ready-made pieces, and the varying of kept samples.
That gives 327 frames, of every kind. It still misses a replica's `Beat` and the questions `Locate` and `Load`. The transport's packets are not pinned.

## Two builds

A cargo feature for the made-up release would leave test code in the product, and a patch file would rot. The test edits a copy of the source by pattern,
and fails if a pattern is gone.

Nine stores and two relays in four cells ran on three busy cores, with a user at each node who never retried. Ten nodes went to the next release one by one, and back.
In two runs, of 2,738 and 2,654 publishes and as many pages, none was refused, history and a stream lacked none, and each was on three disks.
