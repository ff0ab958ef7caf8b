# IRC wrote to a channel by a name that it no longer had (N80)

**Found by** a tester, a model.

**How it showed.** After `news` became `archive` and a new `news` was added, a line to `&garden/news-…` landed in `archive`. A tester then found two kin: two long names that begin alike had one name in IRC, and a channel did not answer to its room's earlier name.

**Cause.** A connection kept each channel's first name, cut to 24 bytes, and sent by the id behind that.

**Fix.** The client leaves the old name and joins the new. A line is sent by the channel's name, so that it is resolved in a current room even if the connection is behind. A name that is cut ends in its hash. A room's own new name still moves nobody, since its digits stay.

**Tests.** `irc_writes_to_renamed_channel`, `irc_long_channel_names_swap`, `irc_channel_forgets_its_rooms_name`.

**Cost.** A round trip for the first line in a quiet community. Channels with names of over 24 bytes have new names in IRC.
