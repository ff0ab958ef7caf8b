# A user's part of the node's allowance

**Problem.** The network limits an operator, so one user at the default rate, which is 6.5 MB a second, could spend a month's allowance for all the others in a minute.

| option | trouble |
|---|---|
| a fixed quota alone | built first. A relay beside three stores of 600 MB estimates its allowance at 3.6 MB, and a large network's is gigabytes, so no number fits both |
| the allowance divided by the users | *reasoned*: most users are idle, so 1,000 accounts would leave the active ten nearly nothing |
| **go on only while having used less than is left** | the rule of the gateway's pools. On real processes the first greedy user got 51%, the second 26%, and the network refused the node nothing |

The fixed quota stays as a cap, and for strangers, who have no estimate. The estimate is cautious, so everyone keeps a hundredth, and the admin's use is left out: else an operator's own bot
could lock users out while the network still serves. A quota that the admin sets replaces the rule.

The estimate was at first 5 to 30 times too low. It counted a fifth of the stores where a message takes three, and took this node's own traffic budget for everybody's.
Neighbours now state theirs as they link, and the median counts. A member with no store is told what a flood then gets, to within about a tenth. One with stores is told half, as for a network that is half used.

Use is kept by day, not in a token bucket, because storage is held for 30 days and a bucket would let twice the quota through. Bytes are charged where the
node pays: when a publish leaves, a page arrives or a live message is queued. Charging what the client takes would let it hang up and pay nothing.

## Use that a crash forgot

All users' use was written anew at each save, at 1,000 bytes a second at most. With 5,000 users that left minutes between saves, and with a hundred times as many, hours.
Each minute now appends today's figures of those who were active, about 100 bytes each, and the file is written anew once it has doubled. A cap on the pause (*reasoned*) would write up to 1 kB for each idle user too.

Use by place keeps the old pace. A user has up to 4,096 entries there, and nothing notes which have changed. Losing them lets a user have their part of some keepers again, and no more of their quota. Its test is expected to fail.

## The users' file

Each new user rewrote the file, so 10,000 wrote 6.6 GB. Appending writes 4.7 MB, which the file system makes 83 MB with two syncs each. A second file or a
database (*reasoned*) would have slipped out of the backups that operators already make of `users.json`, so the changes follow the list in the same file.

No file can know that it is old. The data folder keeps the revoked hashes, which helps if only the config's files are restored. It also keeps the inode's change time, which
no copy can carry, so restoring both is noticed too. Suspending all tokens then was rejected, since moving a node or a `chown` looks the same.

That left revoked tokens working after a restore, with only a warning. The file's time of birth tells a copy from a `chown`, so users now wait for the operator when
both `users.json` and the data folder's note are copies, or the note is missing. A move to another disk does look the same, but the operator is there, and it costs one command.

## How the three parts count

| what is shared | how it counts |
|---|---|
| the whole allowance | A publish that fails counts too, if some keeper may hold it. |
| the node's own traffic for six days | Each try of a publish that leaves the node counts three times. Each page or subscription counts as 768 B. |
| each store's part of the allowance | The topics that one store keeps count together, for 6 days of history and 30 days of publishes. So the first heavy user of a topic gets half of what one store allows the node. |

The last row depends on the network's size. Among five stores or fewer, publishes fall on all alike, so only the total counts.
Among ten or more a busy topic moves, so only about the first third of a store's part counts for the month, and the rest for one to two hours.
Small stores tighten it. If three families have small stores in one group, publishes to any group of the largest of those three count for as much more as that store is smaller, up to 16 times.

The estimate goes by the stores of the median family: their size in the directory, and the traffic that they state. Under ten stores, the size is at most that of a smaller store which a group cannot do without.
A guest expects only what its host's other guests have left, which its neighbouring stores tell it.
