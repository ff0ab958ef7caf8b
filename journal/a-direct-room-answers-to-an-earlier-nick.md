# A direct room answers to an earlier nick

**Found by** a tester, a model (`irc_forgets_renamed_peer`). After the other had changed her name, `CHATHISTORY` under her old nick got "You are in no such room".

**Cause.** A channel was also found by its id, but a talk only by the whole nick.

**Fix.** `CHATHISTORY`, `MARKREAD` and `REDACT` find a talk by the digits that end a nick. `PRIVMSG` does not: there the node looks among all whom the user knows, and refuses digits that fit two.

**Test.** `a_direct_room_answers_to_the_others_earlier_nick`.
