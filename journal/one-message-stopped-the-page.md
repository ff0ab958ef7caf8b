# One message stopped a room's page, and marks changed what others said

**Found by** model testers (N1, N107 to N109, W7 and W8).

| typed | shown | cause | fix |
|---|---|---|---|
| `handlers[0]()` | nothing, nor any later message | The parser validates no empty address, and `new URL("")` threw while the rows were drawn. | As typed. |
| a link with a title | no title | It was dropped. | As typed. |
| `1500. That is…` | `00. That is…` | A list's marker was clipped. | A number of three digits, or with a leading zero, begins no list. |
| a fence after text | bold `init` | The closing fence opened a block, and the code was read as marks. | As typed. |
| a backslash before a new line | two words joined | That token has no content. | It is text. |
| an answer below a quote | inside the quote | CommonMark's lazy continuation. | A quote ends at a line with no `>`. |
| `~~ADDRESS~~` | a link to `ADDRESS~~` | An address was taken whole. | Marks at its end may close something. If they do not, they stay in the link. |
| an address across the 2,000th character | a link to its start | The text was cut first. | That part is no link. |

So there is one rule: a text whose marks would hide or change any of it is shown as typed. It replaces the special case for deep nesting.

**The kind.** A fault in drawing a text now costs that text, and one in a row's name or file costs that row, which keeps its button for deleting it. Reports and search results draw their texts the same way.

**Tests.** `web/test/markdown.test.ts` draws 20,000 seeded mixes of CommonMark's constructs in Chromium. Each must keep all its words, apart and in order, and link only to the web. All three of its tests fail on 0.5.0.
`a message or a name that cannot be drawn stops no other…` makes the browser throw.

**Cost.** A message with one such construct loses its other marks too. Mending only that construct would need a parser of our own for links.
