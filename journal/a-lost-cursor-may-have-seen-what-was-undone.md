# A lost cursor may have seen what was undone

**Found by** a tester, a model (`restored_updates_miss_undone_deletion`).

**How it showed.** A client heard of a deletion, and its node went back to an older data folder. The deletion was undone, and `updates` never gave the message again.

**Cause.** The node read the deletion together with its undoing, so to it nothing had changed.

**Fix.** A cursor that the file never gave starts from zero, under `rebuilt`, if one of its rooms has changed since the start and has a void deletion or removal, or another `open`.
Giving such messages new numbers lost, since every restart would repeat them to all. So did always starting from zero, which every power cut would cost each client.

**Tests.** The script.

**Cost.** Such a client gets all its rooms again.
