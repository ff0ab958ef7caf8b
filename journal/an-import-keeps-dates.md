# An imported message keeps its date (N118)

**Found by** a model that tested disks.

**How it showed.** A dead store's folder was imported before repair had ended. Once their deletions had expired, deleted messages showed again in rooms.

**Cause.** What too few keepers held was carried home, and dated as new there. A deletion is in another topic, and often was not renewed.

**Fix.** The bundle takes the date from the folder along, and a keeper uses it if a store sends it. That date lies between `sent_at` and the present.

| option | verdict |
|---|---|
| Carry nothing that some keeper holds. | A message that only the folder has would still outlive its deletion. |
| Renew everything in the folder. | The deletion may be in another group's logs. |
| Date a carried message by its `sent_at`. | One from a slow clock would expire early. |

**Test.** `an_import_makes_no_message_outlive_a_later_one`.

**Cost.** The manual promised a new retention. A reader now has only the rest of the old one to get such a late message, as with those that former keepers bring.
The date is a new field at the end of a bundle. Release 0.3.0 relays it, but as a keeper it still dates the message anew.
