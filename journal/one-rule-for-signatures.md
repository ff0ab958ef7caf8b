# One rule for signatures

**Found by** the outside check of 4ed7657.

**How it showed.** A signer that adds a point of small order to its own signature made a message that some readers showed and others dropped.

**Cause.** A lone claim was checked without the cofactor, which refuses it. A batch multiplies each claim by a number that follows from the
batch, and so passes it at least one time in eight.

**Fix.** A claim that fails the quick check is checked again with the cofactor, and that decides. It passes whatever either check
passed before, so no stored message stops verifying. The stricter rule would have hidden messages that readers had been shown.
Nobody but the signer can make a second form, since the point is hashed as it is written and the scalar must be reduced.

**Test.** `a_claim_is_judged_the_same_alone_and_together`, for all seven such points.

**Cost.** A false signature is checked twice.
