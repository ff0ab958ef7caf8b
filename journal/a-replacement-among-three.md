# A replacement among three stores was never listed

**Found by reading, and shown in the simulator.** One of three stores is lost with its key, and its replacement has the same serial. It waits for the holder to be voted out, which takes three voters, and two are left.

**Fix.** In a network that small, `give-up` casts a vote, and a successor takes the serial of a holder that has one against it. Its operator could displace the holder anyway, so the wait only guards against mistakes. The replacement's health check names the command.

**Test.** `among_three_stores_a_replacement_takes_the_serial_of_one_that_is_given_up`.

## With more stores

A tester of the operator's manual lost two of four, and three of five. Two were left as well, but the rule went by the stores that were listed. It now goes by those that are not given up
(`replacements_take_the_serials_of_stores_that_are_given_up…`).
