# Pages stay refused after `give-up`, if a store joined full keepers before the deaths

**Found by** a tester of the fixes for full stores.

**How it shows.** Five full stores lose power, a sixth joins, and two die. After `give-up`, up to 17 of 24 topics are still refused. Restarting the survivors ends it. Nothing is lost.

**Cause.** A store with no room noted once which keepers it had left messages to, and did not look again when one of them was given up.

**Fix.** It then merges again what no keeper holds, from the former keepers too, and notes its sources anew. Until that succeeds it goes on counting on the dead one.

**Test.** `full_stores_serve_pages_if_one_joined_after_a_power_cut_and_before_two_were_given_up`.

**Cost.** One more comparison. If what only a former keeper now holds does not fit, pages stay refused, as they must.
