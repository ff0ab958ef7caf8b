# IRC refuses a list that would lack the rooms

**Found by** the author of [the fix for other commands](irc-says-nothing-of-rooms-that-it-has-not-loaded.md), a model.

**How it showed.** While a node could not load its rooms, `LIST` and a bare `INVITE` answered as if the user had none.

**Cause.** Both waited for the load, and did not ask whether it had failed.

**Fix.** They get `263` with the cause, and then the list's end, for which clients wait. A `LIST` that names no room is served.

**Test.** `rooms_that_cannot_be_loaded_are_not_denied…`

**Cost.** A plain `LIST` then shows no channels either.
