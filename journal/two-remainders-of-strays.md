# Two remainders of the fixes for leavers and moderators

**Found by** a tester, a model, that attacked 9f4ec8ec. Both are open, and both are older than that commit. The causes are from reading.

| case | cause | why it is open |
|---|---|---|
| `crossed_removal_brings_back_leaver` | Only an `undo` makes a node remove those whose leave it has voided. A plain removal can void one too. | 62721ba7 had mended it, by letting any moderator's node do so. That voided invitations made through 0.3.0, which leave no record. Every plain removal would risk the same. |
| `restart_after_older_export_puts_out` | That an account came from 0.3.0 is not saved with it, and an import saves it in today's form. | It was found too late to change a format. |
