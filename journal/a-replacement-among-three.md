# A replacement among three stores was never listed

**Found by reading, and shown in the simulator.** One of three stores is lost with its key, and its replacement has the same serial. It waits for the holder to be voted out, which takes three voters, and two are left.

**Fix.** In a network that small, `give-up` casts a vote, and a successor takes the serial of a holder that has one against it. Its operator could displace the holder anyway, so the wait only guards against mistakes. The replacement's health check names the command.

**Test.** `among_three_stores_a_replacement_takes_the_serial_of_one_that_is_given_up`.
