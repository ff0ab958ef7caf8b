# A move with one observer

**Found by** models that tested [addresses that change](addresses-that-change.md).

**How it showed.** A store whose address changed while only one other store was up kept the old one for good. And a lone observer could move a store at once, by saying that it saw it at the third store's IP address.

**Causes.** A move took two operators' word, however long the second stayed away. But a store at the address that observers saw counted as a housemate, and so as no observer, which lowered that to one.

**Fix.** For a store that has an address, a housemate is one that has been listed at that address. A store follows a lone observer once that has said the same for a minute, no other has answered, and the old address is closed.
It never takes another store's IP address that way. It goes back as soon as any observer reaches it at the old address.

An honest observer and a liar look the same to a store that has no other, so no rule can follow the one and not the other. The lie gains little: the store still dials out, and nobody else was in reach.

**Tests.** `a_store_that_moves_while_only_one_other_is_up_follows` and `a_lone_observer_cannot_give_a_store_the_address_of_the_only_other`, which were expected to fail, and `a_store_that_its_only_observer_has_misled_goes_back…`.

**Cost.** A liar can give a store a false address while no other store is in reach. If the store restarts meanwhile, it takes two observers to move it back.
A store that is carried into another's home does not follow if it reaches only one operator's store outside, and not its housemate. It warns, and needs `address`.

**What is left.** If all stores move at once, none has an address at which to find another. Only a name in `bootstrap` can help.
