# Only a direct room has a peer

**Found by** the tester `guards`, a model (N6, `irc_private_message_goes_to_room`). Ada's `/msg bob` went to a stranger's public room, to which she had been invited.

**Cause.** The address of any kind of room can name a second person, and the gateway took each that did for the direct room with them.

**Fix.** The field is private. `Address::other` gives it only for a direct room, and only to one of its two people.
Refusing such addresses would not do, since an account that already has one must still open, and its room's id covers the field. There is no cost.

**Test.** `joining::only_a_direct_room_is_a_talk_with_somebody`.
