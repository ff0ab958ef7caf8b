# A link to `users.json` stays a link

**Found by** a model that tested the operator's tools (`linked_users_are_left_behind`).

**How it showed.** The first start put a plain file in the link's place. Later users never reached the volume that was backed up.

**Cause.** The file is replaced by a rename, which does not follow a link. `known-stores` had the same mistake, and a broken link passed for a node with no users.

**Fix.** Both are replaced where the link leads, and a broken link is an error. Following links in every replacement was rejected: commands that run as root write in the node's folder, and a link there could then overwrite any file.

**Test.** `users_are_saved_where_a_link_to_their_file_leads`.
