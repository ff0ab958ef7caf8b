# Is a repeatable copy of a room's key cryptography of our own?

**The question.** A private room's key is sealed to each reader with HPKE, whose generator is seeded with a hash of the key and the reader. So any holder can
[make the same copy and tell a false one](rooms-three-wrong-answers.md). The project writes no cryptography of its own, and somebody who had not written this read it for that.

**Verdict: it is safe, it is a published construction, and it stays. It is not HPKE's ordinary use.** It is *Encrypt-with-Hash* (Bellare, Boldyreva and O'Neill,
CRYPTO 2007), which is proved in the random oracle model for plain texts that cannot be guessed. ML-KEM checks its own ciphertexts in the same way. RFC 9180 asks
for fresh randomness, so its analysis alone does not cover this. The two lines that join BLAKE3 to HPKE are ours. This was a reading, with the papers cited from memory, and no audit.

| what could go wrong | why it does not |
|---|---|
| A guess at the plain text can be tested. | It is 256 random bits, and the key's id is a public hash that allows the same test. One who makes a weak key could as well publish it. |
| One AEAD key and nonce seal two texts. | The seed covers the whole text and the reader, so the same seed means the same bytes. |
| Readers share an ephemeral key. | The seed covers the reader's id. |
| A holder of the room's key can work out each copy's ephemeral key. | That opens only the key that they hold. It tells no more of the reader's key than any sender knows. |
| The hash collides with another use of the key. | The id, the cipher's key and this seed have different contexts in BLAKE3's key derivation. |
| A new version of `hpke` draws its bytes differently. | Old copies still open. They fail the comparison, and are handed out once more. |

The second row rested on the caller: a field added to the plain text, and not to the seed, would have reused a nonce. The construction is now one method of `Secret`,
beside the other primitives, that seals nothing but itself. A test covers the first three properties that it needs: repeatable, opened as usual, no shared ephemeral key.

## With fresh randomness

Nobody but its reader can then check a copy. These were weighed on paper.

| option | why not |
|---|---|
| A sender trusts any copy, and a reader complains. | That was the first design, and lost an acknowledged message. |
| A sender trusts moderators' copies. | A modified moderator could shut a member out unseen. |
| A sender trusts only its own node's copies. | It keeps every promise. But a move in a room of 1,000 takes 89 kB for each node that then writes, and every member's node keeps them all: 8.9 MB with 100 nodes, at each removal or departure. |

The last is the one to take if a construction beyond the RFC is ever ruled out.
