# A state file that was made on a full disk stayed unusable

**Found by** the outside check of 4ed7657, and the read error by reading the code.

**How it showed.** A node that had to make `state.redb` on a full disk never saved again, however much room was freed.

**Cause.** The first try gave the file its length and no header. Every retry then opened that file, which redb refuses.

**Fix.** Until something has been read from the file or saved in it, each try begins with an empty one.

A read error on a free page was suspected of stopping every start, and did: the start writes all pages again, and gave up at the first that it could not read. It now skips such a page.
If redb needs it, the file counts as damaged and is moved aside.

**Tests.** `a_file_that_could_not_be_made_is_made_afresh`, `a_page_that_cannot_be_read_is_either_free_or_damage`. The first case passes with no file and with a damaged one.

**Cost.** None.
