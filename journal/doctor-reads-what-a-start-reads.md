# `doctor` reads the files that a start reads

**Found by** a tester, a model, following the manual.

**How it showed.** It passed a damaged `users.json`, another node's data, a missing certificate or directory, a bad `admin_name`, and an IRC key that anybody could read.

**Cause.** It had checks of its own, for fewer files.

**Fix.** It calls the start's own readers, which are now apart from what they write.

**Tests.** `doctor_passes_what_stops_the_start`.

**Cost.** None.

**Not checked.** The contents of `state.redb` and the log, since opening those recovers them. `inspect` reads the log.

**A second tester, a model, broke the first fix.** A data folder that was a link to nowhere passed as one yet to be made (`doctor_passes_a_missing_disk`). It fails now.
