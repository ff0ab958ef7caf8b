# The device's clock

**Found by** the outside check of 4ed7657, in a browser.

**How it showed.** With the device's clock put 5 s ahead, the TypeScript client's messages were refused for good.

**Cause.** It reckoned the node's time by whichever of the device's two clocks had run further, to allow for sleep. It then judged the refusal by the same wrong reckoning.

**Fix.** Stamps follow the steady clock alone. If the wall clock has run ahead of that, or a publish is refused as `invalid`, the client asks the node for
the time. A message that cannot have been stored then gets a new stamp. The Rust client never read the wall clock.

**Tests.** "messages are stored in order, however the device's clocks move", and "a publish is stored though the device's clock has been put ahead".

**Cost.** A publish that really is invalid is tried three times.
