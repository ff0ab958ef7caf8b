# All durations are read by one bounded parser (N2)

**Found by** the testers *chat* and *outside*, models. `add_device` with an `expires_in` of `18446744073709551615s 1000ms` aborted the node, whatever the token's limits.

**Cause.** `humantime` 2.4.0, its latest release, carries nanoseconds only above a whole second. At exactly one, `Duration::new` carries them, and panics. The config, a reload and the command line used the same parser.

| option | verdict |
|---|---|
| check the token first | Any full token would still do it. |
| another library | Their units differ, so configs that work could change their meaning. |
| limit the digits | Many small terms reach the same sum. |
| **give the library one term at a time, and add them ourselves** | Chosen. One term's nanoseconds never make a second beside the largest count. |

**Fix.** `base::duration` does that, and refuses over 10,000 years, so later sums with a clock fit too. Every field and flag uses it, and Clippy refuses the library's own function.

**Test.** `a_lifetime_that_overflows_is_refused`, on a real node, and the module's own.

**Cost.** A config with a longer time is now refused.
