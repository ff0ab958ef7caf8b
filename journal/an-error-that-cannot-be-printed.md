# A node aborted when it could not print why it stopped

**How it showed.** Among 40,000 nodes, two ended with SIGABRT and an empty log when their disk was full.

**Wrong guess:** a panic in some write. On a full tmpfs, a store and a relay started, ran and stopped 16 times with no fault, and their health named the disk. But a tmpfs needs no room for a new name, as ext4 does.

**Cause.** With its names limited too, a first start cannot make its folders, and returns an error. `eprintln!` panics if it cannot print that, and a release build aborts at a panic.
Both nodes did so in `full_disk_aborts_node`. The two among 40,000 were in their first start too, which is all that ties them to this cause.

**Fix.** The program has its own `eprintln!`, which drops what it cannot write, as the node's log already did. That covers the commands' warnings too. The exit status is 1, and `doctor` can be asked for the rest.
