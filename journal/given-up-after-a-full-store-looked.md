# Pages stay refused after `give-up`, if a store joined full keepers before the deaths

**Found by** a tester of the fixes for full stores.

**How it shows.** Five full stores lose power, a sixth joins, and two die. After `give-up`, up to 17 of 24 topics are still refused. Restarting the survivors ends it. Nothing is lost.

**Cause,** by reading. A store with no room notes once which keepers it has left messages to, and does not look again when one of them is given up.

**Not mended,** and no fix has been tried. The lead is to catch up anew whenever such a keeper is written off.

**Test.** `so_they_do_if_it_joined_after_a_power_cut…` is expected to fail.
