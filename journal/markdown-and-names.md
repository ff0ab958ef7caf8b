# Markdown, names without ids, and no first topic

**Problem.** Tried as a project's organiser would, the page lost to Discord: a newcomer landed in the public topic `lobby`, code showed with its backticks, and eight hex digits followed every name.

## Markdown

| option | trouble |
|---|---|
| a few patterns of our own | Nesting and escapes are where such code goes wrong. |
| a library's HTML, cleaned by a second library | The page's policy makes `innerHTML` throw, and would need an exception. |
| **markdown-it's tokens, made into elements** | The script grew from 125 to 235 kB, of which the entity table and the link finder, 36 kB, are never used. |

Three things would have changed what somebody wrote, and each has a test. The parser drops what is nested too deeply, so such a text is shown as typed.
`_` and `*` in an address would mark text, so a rule takes addresses whole. A list would be renumbered, so each item keeps its number.

A label can claim any address, so the host stands beside it. A plain topic has no Markdown, since it carries programs' data and IRC's lines.

## Names

The id beside each name was there against posing. It now shows only if two accounts' names are alike once case, accents and punctuation are gone, or a name has letters that pass for Latin ones.
**That is weaker:** one who takes the name of somebody whom this page has not seen gets no id until both have been seen.

## Topics

A topic has no moderators, so nobody is put in one. The demo's link asks for `lobby` by name. One who was only ever in `lobby` has no saved list, and must join it again.
