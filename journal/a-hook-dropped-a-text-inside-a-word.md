# A hook dropped a text that was part of a block's word

**Found by** a tester, a model, who was asked to break the fix.

**How it showed.** `connected` was not shown beside a block that said `disconnected`. A `fallback` was lost beside a `title_link` with no title.

**Cause.** [Our fix](a-hook-dropped-slacks-fields.md) took any substring for a repeat, and an address for a title.

**Fix.** A text is left out only if it is whole lines of the blocks, and only words replace a fallback.

**Tests.** `hook_drops_text_inside_another_word`.

**Cost.** A summary that is part of a line is shown twice.
